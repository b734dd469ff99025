namespace Lockstep;

/// <summary>
/// Sends the copies of one request, one at a time, until it has an outcome or its time is up.
/// It is refused only if every copy was. Only the refusal <c>expired</c> speaks for the earlier ones.
/// </summary>
internal static class Delivery
{
    /// <summary>A silent sequencer is left after this, and each further one after twice as long.</summary>
    private const int FirstPatienceMs = 1000;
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

    /// <summary>Is given the milliseconds that the server may take.</summary>
    public delegate (HttpMethod Method, string Target, ReadOnlyMemory<byte>? Body) Copy(long timeoutMs);

    public static async Task<Answer> RunAsync(
        Transport transport, Copy copy, long deadlineMs, CancellationToken cancel, bool savedOnly = false, bool isRepeatable = true)
    {
        var (isInDoubt, saved, patienceMs) = (false, default(Answer), (long)FirstPatienceMs);
        long LeftMs() => deadlineMs - Environment.TickCount64;
        for (var tries = 0; ; tries++)
        {
            var (turn, timeoutMs) = (transport.Turn, Math.Clamp(LeftMs(), 1, MaxServerTimeoutMs));
            var (method, target, body) = copy(timeoutMs);
            var waitMs = Math.Min(timeoutMs + GraceMs, transport.IsProxied || !isRepeatable ? long.MaxValue : patienceMs);
            var answer = await transport.ExchangeAsync(transport.AddressAt(turn), method, target, body, waitMs, cancel).ConfigureAwait(false);
            var (status, reason, _) = answer;
            if (status is "committed" or "aborted" || reason.Code == "expired" || (status == "saved" && savedOnly)) return answer;

            saved ??= status == "saved" ? answer : null;
            isInDoubt |= status != "refused";
            patienceMs *= reason.Code == "timeout" ? 2 : 1;
            var isFinal = status != "saved" && (!reason.Retryable || Unretried.Contains(reason.Code));
            if (!isFinal) transport.Leave(turn);
            var pauseMs = Random.Shared.Next(Math.Min(MaxBackOffMs, 5 << Math.Min(tries, 10)));
            if (isFinal || (isInDoubt && !isRepeatable) || LeftMs() <= pauseMs) return saved ?? new(isInDoubt ? "unknown" : "refused", reason);
            await Task.Delay(pauseMs, cancel).ConfigureAwait(false);
        }
    }
}
