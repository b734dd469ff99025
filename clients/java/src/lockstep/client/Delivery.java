package lockstep.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import lockstep.client.Transport.Copy;

/**
 * Sends the copies of one request, one at a time, until it has an outcome or its time is up.
 * It is refused only if every copy surely was. Only the refusal {@code expired} speaks for the earlier ones.
 */
final class Delivery {
    /** What the request does, and how long it is waited for. */
    enum Kind { READ, WRITE, WRITE_UNTIL_SAVED }

    interface Copier {
        /** The server may take {@code timeoutMs}. */
        Copy copy(Link link, long timeoutMs);
    }

    /** A silent sequencer is left after this, and each further one after twice as long. */
    private static final int FIRST_PATIENCE_MS = 1000;
    /** A large copy may have to cross a slow link. */
    private static final int TRANSIT_BYTES_PER_MS = 125;
    /** The server answers at the deadline, and what it says then is better than a guess. */
    private static final int GRACE_MS = 300;
    private static final int MAX_SERVER_TIMEOUT_MS = 60_000;
    private static final int MAX_BACK_OFF_MS = 500;
    /** With these a retry would only add to the load, or an admin must act first. */
    private static final Set<String> UNRETRIED = Set.of(
        "overloaded", "over_quota", "disk_full", "hot_key", "partition_unavailable",
        "unknown_procedure", "procedure_disabled", "invalid_module", "clocks_disagree");
    /** A repeat of the copy would get these from any node. */
    private static final Set<String> UNANIMOUS = Set.of(
        "invalid", "invalid_module", "id_reused", "forbidden", "unauthenticated", "tls_required", "foreign_origin");

    private final Links links;
    private final Copier copier;
    private final long deadlineMs;
    private final Kind kind;
    private final long beganMs = Seen.nowMs();
    private long patienceMs = FIRST_PATIENCE_MS;
    private int tries;
    private boolean isInDoubt;
    private boolean hasAskedAnother;
    private Answer saved;
    private Reason reason = Reason.passing("unreachable", "no sequencer that serves could be reached");

    Delivery(Links links, long deadlineMs, Kind kind, Copier copier) {
        this.links = links;
        this.copier = copier;
        this.deadlineMs = deadlineMs;
        this.kind = kind;
    }

    CompletableFuture<Answer> send() {
        var link = links.current();
        if (link == null) return links.change().thenComposeAsync(this::hearProbe);
        long timeoutMs = Math.max(1, Math.min(deadlineMs - Seen.nowMs(), MAX_SERVER_TIMEOUT_MS));
        var copy = copier.copy(link, timeoutMs);
        long transitMs = Math.min(timeoutMs / 2, copy.body() == null ? 0 : copy.body().length / TRANSIT_BYTES_PER_MS);
        long waitMs = Math.min(timeoutMs + GRACE_MS, links.isProxied() ? Long.MAX_VALUE : patienceMs + transitMs);
        // Once the request is in doubt, no refusal settles it, so any node may take the copy.
        var headers = link.headers(kind != Kind.READ && !isInDoubt);
        return links.transport.exchange(link.address(), headers, copy, waitMs).thenCompose(it -> hear(it, link, headers.get(Link.ATTEMPT)));
    }

    private CompletableFuture<Answer> hearProbe(Reason failure) {
        if (failure != null && (tries == 0 || !failure.retryable())) reason = failure;
        return !reason.retryable() || Seen.nowMs() >= deadlineMs ? conclude() : send();
    }

    private CompletableFuture<Answer> hear(Answer answer, Link link, String attempt) {
        if (answer.body().has("status")) link.hasAnswered().set(true);
        if (answer.is("committed") || answer.is("aborted") || answer.isExpired() || (answer.is("saved") && kind == Kind.WRITE_UNTIL_SAVED)) {
            return completedFuture(answer);
        }
        if (answer.is("saved")) saved = answer;
        isInDoubt |= !isSureRefusal(answer, link, attempt);
        var code = answer.reason().code();
        boolean isAstray = answer.is("saved") || code.equals("not_a_sequencer");
        reason = isAstray ? Reason.passing(code, answer.reason().message()) : answer.reason();
        if (link.mayBeMistaken(reason, beganMs)) reason = Reason.passing("unreachable", "no sequencer with this client's history could be reached");
        boolean isFinal = !reason.retryable() || UNRETRIED.contains(code);
        if (code.equals("timeout")) patienceMs *= 2;
        if (!isFinal || code.equals("history_changed")) links.leave(link, code.equals("timeout"));
        // A sequencer that is cut off from the other lanes says this of partitions that serve.
        if (code.equals("partition_unavailable") && !hasAskedAnother) {
            hasAskedAnother = true;
            isFinal = !links.suspect(link);
        }
        int pauseMs = ThreadLocalRandom.current().nextInt(Math.min(MAX_BACK_OFF_MS, 5 << Math.min(tries++, 10)));
        if (isFinal || deadlineMs - Seen.nowMs() <= pauseMs) return conclude();
        return completedFuture(this).thenComposeAsync(Delivery::send, delayedExecutor(pauseMs, TimeUnit.MILLISECONDS));
    }

    /** A balancer may have repeated the copy. The node that takes an attempt takes it once, and echoes its number. */
    private boolean isSureRefusal(Answer answer, Link link, String attempt) {
        if (!answer.is("refused")) return false;
        if (kind == Kind.READ || !answer.body().has("status") || UNANIMOUS.contains(answer.reason().code())) return true;
        return attempt == null ? link.isDirect() : attempt.equals(answer.header(Link.ATTEMPT));
    }

    /** Not on the JDK's one thread for timeouts, which the caller's own code could hold up. */
    private CompletableFuture<Answer> conclude() {
        return CompletableFuture.supplyAsync(() -> saved != null ? saved : new Answer(isInDoubt ? "unknown" : "refused", reason));
    }
}
