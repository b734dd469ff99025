package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/**
 * Reads a body of known length, and then closes its connection.
 * The JDK refuses the header {@code Connection: close}, but closes a connection whose body is cancelled before it has ended.
 */
final class LastBody implements HttpResponse.BodySubscriber<String> {
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final long length;
    private final CompletableFuture<String> whole = new CompletableFuture<>();
    private Flow.Subscription subscription;

    LastBody(long length) {
        this.length = length;
    }

    @Override
    public CompletableFuture<String> getBody() {
        return whole;
    }

    @Override
    public void onSubscribe(Flow.Subscription opened) {
        subscription = opened;
        opened.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<ByteBuffer> parts) {
        for (var part : parts) {
            var bytes = new byte[part.remaining()];
            part.get(bytes);
            body.writeBytes(bytes);
        }
        if (body.size() < length) return;
        whole.complete(body.toString(UTF_8));
        subscription.cancel();
    }

    @Override
    public void onError(Throwable error) {
        whole.completeExceptionally(error);
    }

    @Override
    public void onComplete() {
        whole.complete(body.toString(UTF_8));
    }
}
