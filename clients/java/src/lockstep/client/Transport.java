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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Single HTTP exchanges, and the addresses to have them with. */
final class Transport {
    /** A request but for its address. The body may be null. */
    record Copy(String method, String target, byte[] body) {}

    private static final int DESCRIBE_TIMEOUT_MS = 5000;
    private static final int DESCRIBE_INTERVAL_MS = 1000;
    private static final Pattern ENDPOINT = Pattern.compile("(?:https?://)?([^/@?#]+:[0-9]+)/?");
    /** With this property, a failure to connect may follow a copy that the JDK has sent and does not report. */
    private static final boolean JDK_REPEATS = System.getProperty("jdk.httpclient.enableAllMethodRetry") != null;

    final Seen seen = new Seen();
    final HttpClient http;
    private final String scheme;
    private final String token;
    private final List<String> endpoints;
    private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private volatile List<String> addresses;
    private volatile long describedAtMs;
    /** Whether there is one address, and it is a proxy's. A second copy of a request is then of no use. */
    volatile boolean isProxied;
    volatile long requestTtlMs;

    Transport(String endpoints, Path caFile, String token) {
        this.endpoints = Stream.of(endpoints.split(",")).map(it -> hostAndPort(it.strip(), caFile != null)).toList();
        addresses = this.endpoints;
        scheme = caFile == null ? "http://" : "https://";
        // A token never travels in the clear.
        this.token = caFile == null ? "" : token.replace("\ufeff", "").strip();
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        http = (caFile == null ? builder : builder.sslContext(trusting(caFile))).build();
    }

    /** Pass it to {@link #leave} if the address that it stands for fails. */
    int turn() {
        return turn.get();
    }

    String addressAt(int turn) {
        var all = addresses;
        return all.get(Math.floorMod(turn, all.size()));
    }

    /** Moves on to the next address, once for all the requests that this one has failed. */
    void leave(int failed) {
        // A sequencer may have moved to another machine.
        if (turn.compareAndSet(failed, failed + 1) && !isProxied && Seen.nowMs() - describedAtMs > DESCRIBE_INTERVAL_MS) describe();
    }

    /** Learns the cluster from the first address that answers. Gives the reason if none does, and otherwise null. */
    CompletableFuture<Reason> describe() {
        describedAtMs = Seen.nowMs();
        var failure = new CompletableFuture<Reason>();
        var asks = Stream.concat(endpoints.stream(), Stream.of(addressAt(turn()))).distinct().map(address ->
            exchange(address, new Copy("GET", "/v1/cluster", null), DESCRIBE_TIMEOUT_MS).thenApply(answer -> {
                if (answer.body().has("nodes") && !failure.isDone()) {
                    follow(address, answer.body());
                    failure.complete(null);
                }
                var why = answer.reason();
                return why.retryable() ? Reason.passing(why.code(), address + ": " + why.message()) : why;
            })).toList();
        CompletableFuture.allOf(asks.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            var reasons = asks.stream().map(CompletableFuture::join).toList();
            var all = reasons.stream().map(Reason::message).collect(Collectors.joining("; "));
            var unreachable = Reason.passing("unreachable", "cannot reach a cluster: " + all + ". Is it running, and is that its endpoint?");
            failure.complete(reasons.stream().filter(it -> !it.retryable()).findFirst().orElse(unreachable));
        });
        return failure;
    }

    private void follow(String asked, Json cluster) {
        var nodes = cluster.get("nodes").list(it -> it);
        var listed = nodes.stream().map(it -> it.get("address").text()).collect(Collectors.toSet());
        requestTtlMs = 1000 * cluster.get("request_ttl_s").number();
        isProxied = endpoints.size() == 1 && listed.size() == 1;
        // Any other address is a balancer's or a tunnel's, behind which the nodes may be out of reach.
        if (isProxied || !listed.contains(asked)) return;
        var sequencers = nodes.stream().filter(it -> it.has("lane")).map(it -> it.get("address").text());
        addresses = Stream.concat(sequencers, endpoints.stream().filter(it -> !listed.contains(it))).distinct().sorted().toList();
    }

    HttpRequest.Builder request(String address, Copy copy) {
        var body = copy.body() == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofByteArray(copy.body());
        var request = HttpRequest.newBuilder(URI.create(scheme + address + copy.target())).method(copy.method(), body);
        return token.isEmpty() ? request : request.header("authorization", "Bearer " + token);
    }

    /** Sends one copy. It never fails, and is refused only if it surely had no effect. */
    CompletableFuture<Answer> exchange(String address, Copy copy, long patienceMs) {
        var asked = Seen.Moment.now();
        var presented = seen.mark();
        var request = request(address, copy);
        if (!presented.isEmpty()) request.header("lockstep-history", presented);
        var sent = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString(UTF_8));
        return sent.thenApply(response -> {
            boolean isReady = copy.target().equals("/readyz") && response.statusCode() == 200;
            var answer = isReady ? new Answer("committed", "", "") : Answer.parse(response.statusCode(), response.body());
            seen.hearMark(response.headers().firstValue("lockstep-history").orElse(""), presented);
            seen.hearEpoch(answer.position().epoch());
            // Only a sequencer that serves is sure to know the present time.
            if (isReady || answer.body().has("position") || answer.isExpired()) {
                seen.hearTime(response.headers().firstValueAsLong("lockstep-log-time-ms").orElse(0), asked);
            }
            return answer;
        }).orTimeout(patienceMs, TimeUnit.MILLISECONDS).exceptionally(error -> {
            sent.cancel(true);
            if (error instanceof TimeoutException) return new Answer("unknown", "timeout", "no answer came from " + address + " in time");
            var cause = error.getCause() == null ? error : error.getCause();
            if (cause instanceof ConnectException && !JDK_REPEATS) return new Answer("refused", "unreachable", "cannot connect to " + address);
            return new Answer("unknown", "disconnected", "lost " + address + ": " + cause);
        });
    }

    private static String hostAndPort(String endpoint, boolean isSecure) {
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
