namespace Lockstep;

/// <summary>A sequencer or a proxy that has just described the client's cluster, and the address at which it did.</summary>
/// <param name="Address">As it is dialled.</param>
/// <param name="Node">Its name. A proxy has none.</param>
/// <param name="Identity">What calls name the cluster by. Calls to a proxy name none.</param>
/// <param name="Ticket">What its attempts are numbered under. Release 0.3.0 gives none.</param>
/// <param name="IsDirect">Whether the address is its own, and not a balancer's or a tunnel's.</param>
/// <param name="HasBoundedReads">Whether it knows reads of bounded age.</param>
/// <param name="Asked">When the description was asked for.</param>
internal sealed record Link(string Address, string Node, string Identity, string Ticket, bool IsDirect, bool HasBoundedReads, Moment Asked)
{
    private long attempts;

    public bool HasAnswered { get; set; }

    /// <summary>A copy of the cluster says <c>history_changed</c> too. So that counts only from a proxy, or after a probe since that moment.</summary>
    public bool MayBeMistaken(Reason reason, long sinceMs) => reason.Code == "history_changed" && Identity != "" && Asked.MonotonicMs < sinceMs;

    /// <summary>Only the giver of a ticket takes its attempts, so a balancer's other nodes pass a numbered copy on.</summary>
    public Addressee Addressee(bool isNumbered) => isNumbered && Ticket != ""
        ? new(Address, Identity, Node, $"{Ticket}{Interlocked.Increment(ref attempts):x16}")
        : new(Address, Identity);
}

/// <summary>Whom one call is for. Without a <c>Node</c>, any of the cluster will do.</summary>
internal sealed record Addressee(string Address, string Identity = "", string Node = "", string Attempt = "");
