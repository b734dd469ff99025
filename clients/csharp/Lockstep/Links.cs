using System.Text;
using System.Text.Json;

namespace Lockstep;

/// <summary>
/// Chooses the link over which requests go, and another when that one fails.
/// An address can pass to a replica, to another cluster or to a copy of this one, and a balancer can lead anywhere. So a link
/// begins with a probe: a request for the cluster's description, on a new connection. While requests wait for a link, the
/// endpoints and the sequencers are probed in turn, and no probe waits for the one before it.
/// </summary>
internal sealed class Links
{
    private const int ProbeTimeoutMs = 5000;
    private const int ProbeIntervalMs = 100;
    /// <summary>A ticket lasts a minute.</summary>
    private const int RenewAfterMs = 30_000;
    private const int MaxAgeMs = 50_000;
    private const int MaxUnwitnessed = 3;
    private const int SuspicionIntervalMs = 2000;
    private static readonly Reason Succeeded = new(
        "history_changed",
        "another cluster has taken the place of this client's, and acknowledged writes may be gone. Check your recent writes with a new client",
        false);

    private readonly object gate = new();
    private readonly string[] endpoints;
    private readonly int seed = Random.Shared.Next();
    /// <summary>The branch of the history that each sequencer has given since the last link began.</summary>
    private readonly Dictionary<string, string> branches = [];
    private int unwitnessed;
    /// <summary>True for an address at which the cluster has ever answered, and false for another that has refused a connection since the last link began.</summary>
    private readonly Dictionary<string, bool> hasAnswered = [];
    private long suspectedAtMs = -SuspicionIntervalMs;
    /// <summary>Since the cluster last answered: the nodes of other clusters that have, and how many probes have failed.</summary>
    private readonly HashSet<string> strangers = [];
    private int failures;
    /// <summary>The description by which calls name the cluster.</summary>
    private JsonElement cluster;
    /// <summary>The addresses of its nodes. A proxy lists none but its own.</summary>
    private HashSet<string> listed = [];
    private List<string> candidates;
    private uint turn;
    private Link? link;
    private long probedAtMs;
    private TaskCompletionSource<Reason?> nextProbe = new(TaskCreationOptions.RunContinuationsAsynchronously);

    public Links(Transport transport, string endpoints)
    {
        Transport = transport;
        this.endpoints = [.. endpoints.Split(',').Select(it => transport.HostAndPort(it.Trim()))];
        candidates = [.. this.endpoints];
    }

    private sealed record Probe(string Address, Moment Asked, Answer Answer);

    public Transport Transport { get; }

    public long RequestTtlMs { get { lock (gate) return 1000 * cluster.Number("request_ttl_s"); } }

    /// <summary>Whether there is one address, and it is a proxy's. A second copy of a request is then of no use.</summary>
    public bool IsProxied => listed.Count == 0 && endpoints.Length == 1;

    /// <summary>Whether the cluster is known to have watches, though one node may still run a release without them.</summary>
    public bool HasWatches { get; private set; }

    private string Identity => cluster.Text("identity") is not "" and var given
        ? given
        : Convert.ToHexString(Encoding.UTF8.GetBytes(cluster.Text("id"))).ToLowerInvariant();

    /// <summary>Learns the cluster from the first endpoint that answers. Gives the reason if none does.</summary>
    public async Task<Reason?> ConnectAsync(CancellationToken cancel)
    {
        var asks = endpoints.Select(it => ProbeAsync(new(it), cancel)).ToList();
        var failed = new List<Probe>();
        while (asks.Count > 0)
        {
            var ask = await Task.WhenAny(asks).ConfigureAwait(false);
            asks.Remove(ask);
            var probe = await ask.ConfigureAwait(false);
            if (probe.Answer.Body.Has("nodes"))
            {
                lock (gate)
                {
                    cluster = probe.Answer.Body;
                    Hear(probe);
                }
                return null;
            }
            failed.Add(probe);
        }
        var all = string.Join("; ", failed.Select(it => $"{it.Address}: {it.Answer.Reason.Message}"));
        return failed.Select(it => it.Answer.Reason).FirstOrDefault(it => !it.Retryable)
            ?? new("unreachable", $"cannot reach a cluster: {all}. Is it running, and is that its endpoint?", true);
    }

    /// <summary>The link, or else the reason why there is none: a lasting one, or the last before the deadline.</summary>
    public async ValueTask<(Link?, Reason)> FindAsync(long deadlineMs, CancellationToken cancel)
    {
        for (var reason = Unreachable("no sequencer that serves could be reached"); ;)
        {
            Task<Reason?> change;
            lock (gate)
            {
                Transport.ThrowIfDisposed();
                var ageMs = link?.Asked.AgeMs ?? MaxAgeMs;
                if (ageMs >= RenewAfterMs && Environment.TickCount64 - probedAtMs >= ProbeIntervalMs) ProbeNext();
                if (ageMs < MaxAgeMs) return (link, reason);
                change = nextProbe.Task;
            }
            var ended = await Task.WhenAny(change, Task.Delay(ProbeIntervalMs, cancel)).ConfigureAwait(false);
            cancel.ThrowIfCancellationRequested();
            if (ended == change) reason = await change.ConfigureAwait(false) ?? reason;
            if (!reason.Retryable || Environment.TickCount64 >= deadlineMs) return (null, reason);
        }
    }

    /// <summary>Gives up a link, once for all the requests that it has failed.</summary>
    public void Leave(Link failed, bool wasSilent)
    {
        lock (gate)
        {
            if (!ReferenceEquals(link, failed)) return;
            (link, turn) = (null, turn + 1);
            // A balancer's idle connections may lead to the same node. If a node has answered only its probe, they may all be dead.
            if (!failed.IsDirect || (wasSilent && !failed.HasAnswered)) Transport.DropIdleConnections();
        }
    }

    /// <summary>
    /// For a refusal that may be only this sequencer's. All requests wait for a new link, so it is given up only now and then.
    /// Gives whether the request would go over another.
    /// </summary>
    public bool Suspect(Link refuser)
    {
        lock (gate)
        {
            if (ReferenceEquals(link, refuser) && !IsProxied && Environment.TickCount64 - suspectedAtMs >= SuspicionIntervalMs)
            {
                suspectedAtMs = Environment.TickCount64;
                Leave(refuser, wasSilent: false);
            }
            return !ReferenceEquals(link, refuser);
        }
    }

    private void ProbeNext()
    {
        probedAtMs = Environment.TickCount64;
        Ask(candidates[(int)(turn++ % candidates.Count)]);
    }

    private void Ask(string address, string node = "")
    {
        var to = new Addressee(address, listed.Count == 0 ? "" : Identity, node);
        _ = Task.Run(async () =>
        {
            var probe = await ProbeAsync(to, default).ConfigureAwait(false);
            lock (gate)
            {
                nextProbe.SetResult(Hear(probe));
                nextProbe = new(TaskCreationOptions.RunContinuationsAsynchronously);
            }
        });
    }

    private async Task<Probe> ProbeAsync(Addressee to, CancellationToken cancel) =>
        new(to.Address, Moment.Now, await Transport.ExchangeAsync(to, Transport.Describe, ProbeTimeoutMs, cancel).ConfigureAwait(false));

    /// <summary>Gives the reason why the probe does not begin a link, or null if it does.</summary>
    private Reason? Hear(Probe probe)
    {
        var (address, said) = (probe.Address, probe.Answer.Body);
        if (!said.Has("nodes") || said.Text("id") != cluster.Text("id")) return Fail(probe);
        hasAnswered[address] = true;
        strangers.Clear();
        failures = 0;
        HasWatches |= said.Flag("bounded_reads");
        var nodes = said.List("nodes", it => it);
        var sequencers = nodes.Where(it => it.Has("lane")).ToArray();
        var isProxy = nodes.DistinctBy(it => it.Text("address")).Count() == 1;
        if (!isProxy) Follow(nodes, sequencers);

        var (node, mark) = (said.Has("node") ? said.Text("node") : probe.Answer.Sender.Split('@')[0], said.Text("history"));
        var isReplica = node.StartsWith("rep-", StringComparison.Ordinal);
        if (!isProxy && (isReplica || (said.Has("history") && mark == "")))
        {
            // Behind a tunnel, a replica may be the only way to the sequencers.
            if (isReplica && said.Has("node") && !listed.Contains(address)) Ask(address, sequencers[Random.Shared.Next(sequencers.Length)].Text("name"));
            return Unreachable(address, $"{node} is not a sequencer that serves");
        }
        if (!isProxy && mark != "" && !IsOfOwnHistory(address, node, mark, said.Number("lanes")))
            return Unreachable(address, "too few other sequencers share its history");
        if (link?.Asked.AgeMs < RenewAfterMs) return null;
        // A restored cluster answers to its parent's identity, and has one of its own.
        if (said.Text("founding") != "" && said.Text("founding") != cluster.Text("founding")) cluster = said;
        Transport.Seen.HearLink(mark, isProxy);
        branches.Clear();
        foreach (var closed in hasAnswered.Where(it => !it.Value).ToList()) hasAnswered.Remove(closed.Key);
        unwitnessed = 0;
        turn = (uint)Math.Max(0, candidates.IndexOf(address));
        link = new(address, node, isProxy ? "" : Identity, said.Text("ticket"), isProxy || listed.Contains(address), said.Flag("bounded_reads"), probe.Asked);
        return null;
    }

    /// <summary>A copy of the cluster has its identity, but is on another branch. So a new branch needs as many sequencers as the epoch log does.</summary>
    private bool IsOfOwnHistory(string address, string node, string mark, long lanes)
    {
        var branch = Seen.BranchOf(mark);
        if (branch == Seen.BranchOf(Transport.Seen.Mark)) return true;
        // Behind a balancer no other sequencer may ever be heard. The nodes' own addresses have had their turns by then.
        if (!listed.Contains(address) && (Transport.Seen.Mark == "" || ++unwitnessed > MaxUnwitnessed)) return true;
        // A tunnel can have its node's own address. Nothing has then ever listened at the others'.
        if (endpoints.Contains(address) && candidates.All(it => it == address || !hasAnswered.GetValueOrDefault(it, true))) return true;
        var isNews = branches.GetValueOrDefault(node) != branch;
        branches[node] = branch;
        if (branches.Values.Count(it => it == branch) >= (lanes == 1 ? 2 : 3)) return true;
        if (isNews) ProbeNext();
        return false;
    }

    private Reason Fail(Probe probe)
    {
        var (address, _, answer) = probe;
        failures++;
        if (answer.Reason.Code == "unreachable") hasAnswered.TryAdd(address, false);
        if (!answer.Body.Has("nodes") && !answer.Sender.EndsWith('@'))
            return answer is { Status: "refused", Reason.Retryable: false } ? answer.Reason : Unreachable(address, answer.Reason.Message);
        // Several addresses can lead to one node.
        strangers.Add(answer.Sender == "" ? address : answer.Sender);
        // One stranger may just have been given a dead node's address.
        if (failures < candidates.Count || strangers.Count < (listed.Count == 0 ? 1 : 2))
            return Unreachable(address, "a node of another cluster answers there");
        failures = 0;
        return Succeeded;
    }

    /// <summary>The nodes may be out of reach, so an endpoint that is not among them has every other turn.</summary>
    private void Follow(JsonElement[] nodes, JsonElement[] sequencers)
    {
        listed = [.. nodes.Select(it => it.Text("address"))];
        var own = sequencers.Select(it => it.Text("address")).Union(endpoints.Where(listed.Contains)).Order(StringComparer.Ordinal).ToArray();
        new Random(seed).Shuffle(own);
        var others = endpoints.Except(listed).ToArray();
        candidates = [];
        for (var at = 0; at < Math.Max(own.Length, others.Length); at++)
        {
            if (others.Length > 0) candidates.Add(others[at % others.Length]);
            candidates.Add(own[at % own.Length]);
        }
    }

    private static Reason Unreachable(string message) => new("unreachable", message, true);

    private static Reason Unreachable(string address, string why) => Unreachable($"no sequencer that serves could be reached. {address}: {why}");
}
