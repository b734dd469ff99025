package lockstep.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Sends the copies of one request, one at a time, until it has an outcome or its time is up.
 * It is refused only if every copy was. Only the refusal {@code expired} speaks for the earlier ones.
 */
final class Delivery {
    enum Until { OUTCOME, SAVED, FIRST_DOUBT }

    /** A silent sequencer is left after this, and each further one after twice as long. */
    private static final int FIRST_PATIENCE_MS = 1000;
    /** The server answers at the deadline, and what it says then is better than a guess. */
    private static final int GRACE_MS = 300;
    private static final int MAX_SERVER_TIMEOUT_MS = 60_000;
    private static final int MAX_BACK_OFF_MS = 500;
    /** With these a retry would only add to the load, or an admin must act first. */
    private static final Set<String> UNRETRIED = Set.of(
        "overloaded", "over_quota", "disk_full", "hot_key", "partition_unavailable",
        "unknown_procedure", "procedure_disabled", "invalid_module", "clocks_disagree");

    private final Transport transport;
    /** Is given the milliseconds that the server may take. */
    private final LongFunction<Transport.Copy> copy;
    private final long deadlineMs;
    private final Until until;
    private long patienceMs = FIRST_PATIENCE_MS;
    private int tries;
    private boolean isInDoubt;
    private Answer saved;

    Delivery(Transport transport, long deadlineMs, Until until, LongFunction<Transport.Copy> copy) {
        this.transport = transport;
        this.copy = copy;
        this.deadlineMs = deadlineMs;
        this.until = until;
    }

    CompletableFuture<Answer> send() {
        int turn = transport.turn();
        long timeoutMs = Math.max(1, Math.min(deadlineMs - Seen.nowMs(), MAX_SERVER_TIMEOUT_MS));
        long waitMs = Math.min(timeoutMs + GRACE_MS, transport.isProxied || until == Until.FIRST_DOUBT ? Long.MAX_VALUE : patienceMs);
        return transport.exchange(transport.addressAt(turn), copy.apply(timeoutMs), waitMs).thenCompose(answer -> hear(answer, turn));
    }

    private CompletableFuture<Answer> hear(Answer answer, int turn) {
        var reason = answer.reason();
        if (answer.is("committed") || answer.is("aborted") || answer.isExpired() || (answer.is("saved") && until == Until.SAVED)) {
            return completedFuture(answer);
        }
        if (answer.is("saved")) saved = answer;
        isInDoubt |= !answer.is("refused");
        if (reason.code().equals("timeout")) patienceMs *= 2;
        boolean isFinal = !answer.is("saved") && (!reason.retryable() || UNRETRIED.contains(reason.code()));
        if (!isFinal) transport.leave(turn);
        int pauseMs = ThreadLocalRandom.current().nextInt(Math.min(MAX_BACK_OFF_MS, 5 << Math.min(tries++, 10)));
        if (isFinal || (isInDoubt && until == Until.FIRST_DOUBT) || deadlineMs - Seen.nowMs() <= pauseMs) {
            // Not on the JDK's one thread for timeouts, which the caller's own code could hold up.
            return CompletableFuture.supplyAsync(() -> saved != null ? saved : new Answer(isInDoubt ? "unknown" : "refused", reason, Json.NONE));
        }
        return completedFuture(this).thenComposeAsync(Delivery::send, delayedExecutor(pauseMs, TimeUnit.MILLISECONDS));
    }
}
