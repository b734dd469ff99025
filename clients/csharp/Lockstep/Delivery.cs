namespace Lockstep;

/// <summary>
/// Sends the copies of one request, one at a time, until it has an outcome or its time is up.
/// It is refused only if every copy surely was. Only the refusal <c>expired</c> speaks for the earlier ones.
/// </summary>
internal static class Delivery
{
    /// <summary>A silent sequencer is left after this, and each further one after twice as long.</summary>
    private const int FirstPatienceMs = 1000;
    /// <summary>A large copy may have to cross a slow link.</summary>
    private const int TransitBytesPerMs = 125;
    /// <summary>The server answers at the deadline, and what it says then is better than a guess.</summary>
    private const int GraceMs = 300;
    private const int MaxServerTimeoutMs = 60_000;
    private const int MaxBackOffMs = 500;

    /// <summary>With these a retry would only add to the load, or an admin must act first.</summary>
    private static readonly HashSet<string> Unretried =
    [
        "overloaded", "over_quota", "disk_full", "hot_key", "partition_unavailable",
        "unknown_procedure", "procedure_disabled", "invalid_module", "clocks_disagree",
    ];

    /// <summary>A repeat of the copy would get these from any node.</summary>
    private static readonly HashSet<string> Unanimous =
        ["invalid", "invalid_module", "id_reused", "forbidden", "unauthenticated", "tls_required", "foreign_origin"];

    /// <summary>What the request does, and how long it is waited for.</summary>
    public enum Kind { Read, Write, WriteUntilSaved }

    /// <summary>The server may take <paramref name="timeoutMs"/>.</summary>
    public delegate Copy Copier(Link link, long timeoutMs);

    public static async Task<Answer> RunAsync(Links links, Kind kind, Copier copier, long deadlineMs, CancellationToken cancel)
    {
        var (isInDoubt, saved, reason, patienceMs) = (false, default(Answer), default(Reason), (long)FirstPatienceMs);
        var (beganMs, hasAskedAnother) = (Environment.TickCount64, false);
        long LeftMs() => deadlineMs - Environment.TickCount64;
        Answer Conclude(Reason why) => saved ?? new(isInDoubt ? "unknown" : "refused", why);
        for (var tries = 0; ; tries++)
        {
            var (link, whyNone) = await links.FindAsync(deadlineMs, cancel).ConfigureAwait(false);
            if (link is null) return Conclude(whyNone.Retryable ? reason ?? whyNone : whyNone);
            var timeoutMs = Math.Clamp(LeftMs(), 1, MaxServerTimeoutMs);
            var copy = copier(link, timeoutMs);
            var transitMs = Math.Min(timeoutMs / 2, (copy.Body?.Length ?? 0) / TransitBytesPerMs);
            var waitMs = Math.Min(timeoutMs + GraceMs, links.IsProxied ? long.MaxValue : patienceMs + transitMs);
            // Once the request is in doubt, no refusal settles it, so any node may take the copy.
            var to = link.Addressee(isNumbered: kind != Kind.Read && !isInDoubt);
            var answer = await links.Transport.ExchangeAsync(to, copy, waitMs, cancel).ConfigureAwait(false);
            if (answer.Body.Has("status")) link.HasAnswered = true;
            var (status, code) = (answer.Status, answer.Reason.Code);
            if (status is "committed" or "aborted" || code == "expired" || (status == "saved" && kind == Kind.WriteUntilSaved)) return answer;

            saved ??= status == "saved" ? answer : null;
            isInDoubt |= status != "refused" || (kind != Kind.Read && !SpeaksForRepeats(answer, link, to.Attempt));
            reason = status == "saved" || code == "not_a_sequencer" ? answer.Reason with { Retryable = true } : answer.Reason;
            if (link.MayBeMistaken(reason, beganMs)) reason = new("unreachable", "no sequencer with this client's history could be reached", true);
            var isFinal = !reason.Retryable || Unretried.Contains(code);
            patienceMs *= code == "timeout" ? 2 : 1;
            if (!isFinal || code == "history_changed") links.Leave(link, wasSilent: code == "timeout");
            // A sequencer that is cut off from the other lanes says this of partitions that serve.
            if (code == "partition_unavailable" && !hasAskedAnother) (hasAskedAnother, isFinal) = (true, !links.Suspect(link));
            var pauseMs = Random.Shared.Next(Math.Min(MaxBackOffMs, 5 << Math.Min(tries, 10)));
            if (isFinal || LeftMs() <= pauseMs) return Conclude(reason);
            await Task.Delay(pauseMs, cancel).ConfigureAwait(false);
        }
    }

    /// <summary>A balancer may have repeated the copy. The node that takes an attempt takes it once, and echoes its number.</summary>
    private static bool SpeaksForRepeats(Answer refusal, Link link, string attempt) =>
        !refusal.Body.Has("status") || Unanimous.Contains(refusal.Reason.Code) || (attempt == "" ? link.IsDirect : attempt == refusal.Attempt);
}
