package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One stream of server-sent events. It reads only when an event is wanted, and any byte is a sign of life. */
final class Events implements Flow.Subscriber<List<ByteBuffer>> {
    private static final int SILENCE_MS = 2000;

    final Link link;
    /** The history mark that the call presents. */
    final String presented;
    boolean wasSilent;
    /** An empty one is the end. */
    private final BlockingQueue<Optional<List<ByteBuffer>>> arrivals = new LinkedBlockingQueue<>();
    private final Queue<ByteBuffer> unread = new ArrayDeque<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final CompletableFuture<?> sent;
    private volatile int httpStatus;
    /** The start of a line, which also outlasts an interrupt. */
    private ByteArrayOutputStream begun = new ByteArrayOutputStream();

    Events(Transport transport, Link link, Transport.Copy request) {
        this.link = link;
        presented = transport.seen.mark();
        sent = transport.send(link.address(), link.headers(false), presented, request, head -> {
            httpStatus = head.statusCode();
            return HttpResponse.BodySubscribers.fromSubscriber(this);
        });
        sent.whenComplete((response, error) -> onComplete());
    }

    /** Whether the node runs a release without watches. */
    boolean isUnknownCall() {
        return httpStatus == 404;
    }

    /** The next event, or the answer that refuses the call, or nothing if the stream has failed. */
    Json next() throws InterruptedException {
        for (String line; (line = line()) != null; ) {
            try {
                if (line.startsWith("data:") || line.startsWith("{")) return Json.parse(line.substring(line.indexOf('{')));
            } catch (IllegalArgumentException | IndexOutOfBoundsException notJson) {
                break;
            }
        }
        return Json.NONE;
    }

    /** Null at the end, or after silence. */
    private String line() throws InterruptedException {
        while (true) {
            for (ByteBuffer bytes; (bytes = unread.peek()) != null; unread.remove()) {
                int length = 0;
                while (length < bytes.remaining() && bytes.get(bytes.position() + length) != '\n') length++;
                var part = new byte[length];
                bytes.get(part);
                begun.writeBytes(part);
                if (bytes.hasRemaining()) {
                    bytes.get();
                    return takeLine();
                }
            }
            subscription.thenAccept(it -> it.request(1));
            var arrived = arrivals.poll(SILENCE_MS, TimeUnit.MILLISECONDS);
            wasSilent = arrived == null;
            if (wasSilent) return null;
            if (arrived.isEmpty()) {
                onComplete();
                return begun.size() > 0 ? takeLine() : null;
            }
            unread.addAll(arrived.get());
        }
    }

    private String takeLine() {
        var line = begun.toString(UTF_8);
        begun = new ByteArrayOutputStream();
        return line;
    }

    void cancel() {
        subscription.thenAccept(Flow.Subscription::cancel);
        sent.cancel(true);
    }

    @Override
    public void onSubscribe(Flow.Subscription opened) {
        subscription.complete(opened);
    }

    @Override
    public void onNext(List<ByteBuffer> bytes) {
        arrivals.add(Optional.of(bytes));
    }

    @Override
    public void onError(Throwable error) {
        onComplete();
    }

    @Override
    public void onComplete() {
        arrivals.add(Optional.empty());
    }
}
