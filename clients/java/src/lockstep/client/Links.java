package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the link over which requests go, and another when that one fails.
 *
 * <p>An address can pass to a replica, to another cluster or to a copy of this one, and a balancer can lead anywhere. So a link
 * begins with a probe: a request for the cluster's description, on a new connection. While requests wait for a link, the
 * endpoints and the sequencers are probed in turn, and no probe waits for the one before it.
 */
final class Links {
    private static final int PROBE_TIMEOUT_MS = 5000;
    private static final int PROBE_INTERVAL_MS = 100;
    /** A ticket lasts a minute. */
    private static final int RENEW_AFTER_MS = 30_000;
    private static final int MAX_AGE_MS = 50_000;
    private static final int MAX_UNWITNESSED = 3;
    private static final int SUSPICION_INTERVAL_MS = 2000;
    private static final Reason SUCCEEDED = new Reason("history_changed",
        "another cluster has taken the place of this client's, and acknowledged writes may be gone. Check your recent writes with a new client",
        false, Duration.ZERO);

    private record Probe(String address, Seen.Moment asked, Answer answer) {}

    final Transport transport;
    private final List<String> endpoints;
    private final long seed = new Random().nextLong();
    /** The description by which calls name the cluster. */
    private Json cluster = Json.NONE;
    /** The addresses of its nodes. A proxy lists none but its own. */
    private Set<String> listed = Set.of();
    private List<String> candidates;
    private int turn;
    private Link link;
    private long probedAtMs = Seen.nowMs() - PROBE_INTERVAL_MS;
    private CompletableFuture<Reason> nextProbe = new CompletableFuture<>();
    /** The branch of the history that each sequencer has given since the last link began. */
    private final Map<String, String> branches = new HashMap<>();
    private int unwitnessed;
    /** True for an address at which the cluster has ever answered, and false for another that has refused a connection since the last link began. */
    private final Map<String, Boolean> hasAnswered = new HashMap<>();
    private long suspectedAtMs = Seen.nowMs() - SUSPICION_INTERVAL_MS;
    /** Since the cluster last answered: the nodes of other clusters that have, and how many probes have failed. */
    private final Set<String> strangers = new HashSet<>();
    private int failures;
    private boolean hasWatches;

    Links(Transport transport, String endpoints) {
        this.transport = transport;
        this.endpoints = candidates = Stream.of(endpoints.split(",")).map(it -> transport.hostAndPort(it.strip())).toList();
    }

    /** Learns the cluster from the first endpoint that answers. Gives the reason if none does, and otherwise null. */
    CompletableFuture<Reason> connect() {
        var failure = new CompletableFuture<Reason>();
        var probes = endpoints.stream().map(address -> probe(address, Map.of()).thenApplyAsync(it -> {
            if (it.answer().body().has("nodes") && begin(it)) failure.complete(null);
            return it;
        })).toList();
        CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            var all = probes.stream().map(CompletableFuture::join).toList();
            var said = all.stream().map(it -> it.address() + ": " + it.answer().reason().message()).collect(Collectors.joining("; "));
            var unreachable = Reason.passing("unreachable", "cannot reach a cluster: " + said + ". Is it running, and is that its endpoint?");
            var refusals = all.stream().filter(it -> it.answer().is("refused")).map(it -> it.answer().reason());
            failure.complete(all.stream().anyMatch(it -> it.answer().body().has("nodes")) ? null
                : refusals.filter(it -> !it.retryable()).findFirst().orElse(unreachable));
        });
        return failure;
    }

    private synchronized boolean begin(Probe first) {
        if (cluster.has("nodes")) return false;
        cluster = first.answer().body();
        hear(first);
        return true;
    }

    synchronized long requestTtlMs() {
        return 1000 * cluster.get("request_ttl_s").number();
    }

    /** Whether there is one address, and it is a proxy's. A second copy of a request is then of no use. */
    synchronized boolean isProxied() {
        return listed.isEmpty() && endpoints.size() == 1;
    }

    /** Whether the cluster is known to have watches, though one node may still run a release without them. */
    synchronized boolean hasWatches() {
        return hasWatches;
    }

    /** Null while there is none. */
    synchronized Link current() {
        long ageMs = link == null ? MAX_AGE_MS : link.asked().ageMs();
        if (ageMs >= RENEW_AFTER_MS && Seen.nowMs() - probedAtMs >= PROBE_INTERVAL_MS) probeNext();
        return ageMs < MAX_AGE_MS ? link : null;
    }

    /** Completes once it is time to ask for the {@link #current} link again, with the reason if a probe has failed. */
    synchronized CompletableFuture<Reason> change() {
        if (link != null && link.asked().ageMs() < MAX_AGE_MS) return CompletableFuture.completedFuture(null);
        return nextProbe.copy().completeOnTimeout(null, PROBE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Gives up a link, once for all the requests that it has failed. */
    synchronized void leave(Link failed, boolean wasSilent) {
        if (link != failed) return;
        link = null;
        turn++;
        // A balancer's idle connections may lead to the same node. If a node has answered only its probe, they may all be dead.
        if (!failed.isDirect() || (wasSilent && !failed.hasAnswered().get())) transport.dropIdleConnections();
    }

    /**
     * For a refusal that may be only this sequencer's. All requests wait for a new link, so it is given up only now and then.
     * Gives whether the request would go over another.
     */
    synchronized boolean suspect(Link refuser) {
        if (link == refuser && !isProxied() && Seen.nowMs() - suspectedAtMs >= SUSPICION_INTERVAL_MS) {
            suspectedAtMs = Seen.nowMs();
            leave(refuser, false);
        }
        return link != refuser;
    }

    private void probeNext() {
        probedAtMs = Seen.nowMs();
        ask(candidates.get(Math.floorMod(turn++, candidates.size())), "");
    }

    private void ask(String address, String node) {
        probe(address, Link.naming(node, listed.isEmpty() ? "" : identity())).thenAcceptAsync(this::announce);
    }

    private CompletableFuture<Probe> probe(String address, Map<String, String> headers) {
        var asked = Seen.Moment.now();
        return transport.exchange(address, headers, Transport.DESCRIBE, PROBE_TIMEOUT_MS).thenApply(it -> new Probe(address, asked, it));
    }

    private void announce(Probe probe) {
        Reason failure;
        CompletableFuture<Reason> awaited;
        synchronized (this) {
            failure = hear(probe);
            awaited = nextProbe;
            nextProbe = new CompletableFuture<>();
        }
        awaited.complete(failure);
    }

    /** Gives the reason why the probe does not begin a link, or null if it does. */
    private Reason hear(Probe probe) {
        var said = probe.answer().body();
        if (!said.has("nodes") || !said.get("id").equals(cluster.get("id"))) return fail(probe);
        strangers.clear();
        failures = 0;
        hasWatches |= said.get("bounded_reads").flag();
        var nodes = said.get("nodes").list(it -> it);
        boolean isProxy = nodes.stream().map(it -> it.get("address")).distinct().count() == 1;
        if (!isProxy) follow(nodes);

        var address = probe.address();
        hasAnswered.put(address, true);
        var node = said.has("node") ? said.get("node").text() : probe.answer().header(Link.NODE).split("@", -1)[0];
        var mark = said.get("history").text();
        if (!isProxy && (node.startsWith("rep-") || (said.has("history") && mark.isEmpty()))) {
            // Behind a tunnel, a replica may be the only way to the sequencers.
            var sequencers = nodes.stream().filter(it -> it.has("lane")).toList();
            if (node.startsWith("rep-") && said.has("node") && !listed.contains(address)) {
                ask(address, sequencers.get(new Random().nextInt(sequencers.size())).get("name").text());
            }
            return unreachable(address, node + " is not a sequencer that serves");
        }
        if (!isProxy && !mark.isEmpty() && !isOfOwnHistory(address, node, mark, said.get("lanes").number())) {
            return unreachable(address, "too few other sequencers share its history");
        }
        if (link != null && link.asked().ageMs() < RENEW_AFTER_MS) return null;
        // A restored cluster answers to its parent's identity, and has one of its own.
        if (!said.get("founding").text().isEmpty() && !said.get("founding").equals(cluster.get("founding"))) cluster = said;
        transport.seen.hearLink(mark, isProxy);
        branches.clear();
        hasAnswered.values().removeIf(it -> !it);
        unwitnessed = 0;
        turn = Math.max(0, candidates.indexOf(address));
        link = new Link(address, node, isProxy ? "" : identity(), said.get("ticket").text(), isProxy || listed.contains(address),
            said.get("bounded_reads").flag(), probe.asked(), new AtomicLong(), new AtomicBoolean());
        return null;
    }

    /** A copy of the cluster has its identity, but is on another branch. So a new branch needs as many sequencers as the epoch log does. */
    private boolean isOfOwnHistory(String address, String node, String mark, long lanes) {
        var branch = Seen.branchOf(mark);
        if (branch.equals(Seen.branchOf(transport.seen.mark()))) return true;
        // Behind a balancer no other sequencer may ever be heard. The nodes' own addresses have had their turns by then.
        if (!listed.contains(address) && (transport.seen.mark().isEmpty() || ++unwitnessed > MAX_UNWITNESSED)) return true;
        // A tunnel can have its node's own address. Nothing has then ever listened at the others'.
        boolean isOnlyWay = candidates.stream().allMatch(it -> it.equals(address) || !hasAnswered.getOrDefault(it, true));
        if (isOnlyWay && endpoints.contains(address)) return true;
        boolean isNews = !branch.equals(branches.put(node, branch));
        if (Collections.frequency(branches.values(), branch) >= (lanes == 1 ? 2 : 3)) return true;
        if (isNews) probeNext();
        return false;
    }

    private Reason fail(Probe probe) {
        var answer = probe.answer();
        var named = answer.header(Link.NODE);
        failures++;
        if (answer.reason().code().equals("unreachable")) hasAnswered.putIfAbsent(probe.address(), false);
        if (!answer.body().has("nodes") && !named.endsWith("@")) {
            return answer.is("refused") && !answer.reason().retryable() ? answer.reason() : unreachable(probe.address(), answer.reason().message());
        }
        // Several addresses can lead to one node.
        strangers.add(named.isEmpty() ? probe.address() : named);
        // One stranger may just have been given a dead node's address.
        if (failures < candidates.size() || strangers.size() < (listed.isEmpty() ? 1 : 2)) {
            return unreachable(probe.address(), "a node of another cluster answers there");
        }
        failures = 0;
        return SUCCEEDED;
    }

    /** The nodes may be out of reach, so an endpoint that is not among them has every other turn. */
    private void follow(List<Json> nodes) {
        listed = nodes.stream().map(it -> it.get("address").text()).collect(Collectors.toSet());
        var sequencers = nodes.stream().filter(it -> it.has("lane")).map(it -> it.get("address").text()).toList();
        var own = Stream.concat(sequencers.stream(), endpoints.stream().filter(listed::contains)).distinct().sorted().collect(Collectors.toList());
        Collections.shuffle(own, new Random(seed));
        var others = endpoints.stream().filter(it -> !listed.contains(it)).toList();
        candidates = new ArrayList<>();
        for (int at = 0; at < Math.max(own.size(), others.size()); at++) {
            if (!others.isEmpty()) candidates.add(others.get(at % others.size()));
            candidates.add(own.get(at % own.size()));
        }
    }

    private String identity() {
        var given = cluster.get("identity").text();
        return given.isEmpty() ? HexFormat.of().formatHex(cluster.get("id").text().getBytes(UTF_8)) : given;
    }

    private static Reason unreachable(String address, String why) {
        return Reason.passing("unreachable", "no sequencer that serves could be reached. " + address + ": " + why);
    }
}
