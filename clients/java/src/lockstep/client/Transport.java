package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Single HTTP exchanges, and the connections that are kept for them. */
final class Transport {
    /** A request but for its address. The body may be null. */
    record Copy(String method, String target, byte[] body) {}

    static final Copy DESCRIBE = new Copy("GET", "/v1/cluster", null);

    private static final Pattern ENDPOINT = Pattern.compile("(?:https?://)?([^/@?#]+:[0-9]+)/?");
    /** With this property, a failure to connect may follow a copy that the JDK has sent and does not report. */
    private static final boolean JDK_REPEATS = System.getProperty("jdk.httpclient.enableAllMethodRetry") != null;

    final Seen seen = new Seen();
    private final HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    private final boolean isSecure;
    private final String token;
    private volatile HttpClient http;
    private volatile boolean keepsConnections;

    Transport(Path caFile, String token) {
        isSecure = caFile != null;
        // A token never travels in the clear.
        this.token = isSecure ? token.replace("\ufeff", "").strip() : "";
        http = (isSecure ? builder.sslContext(trusting(caFile)) : builder).build();
    }

    /** Java 17 cannot close a client, which keeps a thread until it is collected. So one that has kept nothing stays. */
    void dropIdleConnections() {
        if (!keepsConnections) return;
        keepsConnections = false;
        http = builder.build();
    }

    <T> CompletableFuture<HttpResponse<T>> send(String address, Map<String, String> headers, String mark, Copy copy, HttpResponse.BodyHandler<T> reader) {
        var body = copy.body() == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofByteArray(copy.body());
        var request = HttpRequest.newBuilder(URI.create((isSecure ? "https://" : "http://") + address + copy.target())).method(copy.method(), body);
        headers.forEach(request::header);
        // A balancer that decodes a path could make its id or name stand for another.
        if (copy.target().contains("%")) request.header("lockstep-path", copy.target().split("\\?")[0]);
        if (!mark.isEmpty()) request.header("lockstep-history", mark);
        if (!token.isEmpty()) request.header("authorization", "Bearer " + token);
        return http.sendAsync(request.build(), reader);
    }

    /** Sends one copy. It never fails. Its own answer in place of a node's is a refusal only if nothing was sent. */
    CompletableFuture<Answer> exchange(String address, Map<String, String> headers, Copy copy, long patienceMs) {
        var asked = Seen.Moment.now();
        var presented = seen.mark();
        var sent = send(address, headers, presented, copy, head -> {
            long length = head.headers().firstValueAsLong("content-length").orElse(0);
            // Behind a balancer, only a new connection can lead to another node.
            if (length > 0 && (copy == DESCRIBE || head.statusCode() == 421 || head.statusCode() == 503)) return new LastBody(length);
            keepsConnections = true;
            return HttpResponse.BodySubscribers.ofString(UTF_8);
        });
        return sent.thenApply(response -> hear(copy, response, presented, asked)).orTimeout(patienceMs, TimeUnit.MILLISECONDS).exceptionally(error -> {
            sent.cancel(true);
            if (error instanceof TimeoutException) return new Answer("unknown", "timeout", "no answer came from " + address + " in time");
            var cause = error.getCause() == null ? error : error.getCause();
            if (cause instanceof ConnectException && !JDK_REPEATS) return new Answer("refused", "unreachable", "cannot connect to " + address);
            return new Answer("unknown", "disconnected", "lost " + address + ": " + cause);
        });
    }

    private Answer hear(Copy copy, HttpResponse<String> response, String presented, Seen.Moment asked) {
        boolean isReady = copy.target().equals("/readyz") && response.statusCode() == 200;
        var answer = isReady ? new Answer("committed", "", "") : Answer.parse(response);
        // A description is given whatever mark was presented.
        if (copy == DESCRIBE) return answer;
        if (!seen.hearMark(response.headers().firstValue("lockstep-history").orElse(""), presented)) {
            return new Answer("unknown", "disconnected", "the answer came from another branch of the history");
        }
        seen.hearEpoch(answer.position().epoch());
        // Only a sequencer that serves is sure to know the present time.
        if (isReady || answer.body().has("position") || answer.isExpired()) {
            seen.hearTime(response.headers().firstValueAsLong("lockstep-log-time-ms").orElse(0), asked);
        }
        return answer;
    }

    String hostAndPort(String endpoint) {
        if (!isSecure && endpoint.startsWith("https://")) throw new IllegalArgumentException("`" + endpoint + "` needs a CA: set LOCKSTEP_CA");
        var match = ENDPOINT.matcher(endpoint);
        if (match.matches() && URI.create("http://" + match.group(1)).getHost() != null) return match.group(1);
        throw new IllegalArgumentException("`" + endpoint + "` is not HOST:PORT");
    }

    private static SSLContext trusting(Path caFile) {
        try {
            var pem = new ByteArrayInputStream(Files.readString(caFile).replace("\ufeff", "").getBytes(UTF_8));
            var store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("ca" + store.size(), certificate);
            }
            if (store.size() == 0) throw new IllegalArgumentException(caFile + " holds no certificate");
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            var context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException error) {
            throw new IllegalArgumentException("cannot use the CA " + caFile + ": " + error, error);
        }
    }
}
