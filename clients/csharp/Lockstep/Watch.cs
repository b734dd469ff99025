using System.Runtime.CompilerServices;
using System.Text.Json;

namespace Lockstep;

/// <summary>Apply a prefix's updates in order. After each, you have exactly its rows at the end of <c>Epoch</c>.</summary>
/// <param name="Prefix">The prefix that this is for.</param>
/// <param name="Epoch">0 if <c>Stale</c>.</param>
/// <param name="Fresh"><c>Rows</c> are all the rows, so forget those that you had.</param>
/// <param name="Stale">Changes are being missed. The next update is a fresh one.</param>
/// <param name="Rows">The rows that were written, with their new values.</param>
/// <param name="Deleted">The keys that no longer exist.</param>
public sealed record WatchUpdate(Data Prefix, long Epoch, bool Fresh, bool Stale, IReadOnlyList<Row> Rows, IReadOnlyList<Data> Deleted);

/// <summary>Follows prefixes over server-sent events, and begins again at the next address when a stream fails.</summary>
internal static class Watch
{
    private static readonly TimeSpan Silence = TimeSpan.FromSeconds(2);
    private const int MaxPauseMs = 400;

    public static async IAsyncEnumerable<WatchUpdate> FollowAsync(
        Transport transport, Data[] prefixes, [EnumeratorCancellation] CancellationToken cancel)
    {
        var body = Json.Object(json => json.WriteList("prefixes", prefixes));
        var current = new HashSet<Data>();
        while (true)
        {
            var turn = transport.Turn;
            await using (var events = EventsAsync(transport, transport.AddressAt(turn), body, cancel).GetAsyncEnumerator(cancel))
            {
                while (await AdvancesAsync(events, cancel).ConfigureAwait(false))
                {
                    var (json, prefix) = (events.Current, Data.Parse(events.Current.Field("prefix")));
                    var isStale = json.Flag("stale");
                    _ = isStale ? current.Remove(prefix) : current.Add(prefix);
                    transport.Seen.HearEpoch(json.Number("epoch"));
                    yield return new(prefix, json.Number("epoch"), json.Flag("fresh"), isStale, json.List("rows", Row.Parse), json.List("deleted", Data.Parse));
                }
            }
            foreach (var prefix in current) yield return new(prefix, 0, false, true, [], []);
            current.Clear();
            transport.Leave(turn);
            await Task.Delay(Random.Shared.Next(MaxPauseMs), cancel).ConfigureAwait(false);
        }
    }

    /// <summary>False once the stream has ended, or failed in a way that another may not.</summary>
    private static async ValueTask<bool> AdvancesAsync(IAsyncEnumerator<JsonElement> events, CancellationToken cancel)
    {
        try
        {
            return await events.MoveNextAsync().ConfigureAwait(false);
        }
        catch (Exception error) when (error is HttpRequestException or IOException or JsonException or OperationCanceledException
            or RefusedException { Reason.Retryable: true })
        {
            cancel.ThrowIfCancellationRequested();
            return false;
        }
    }

    private static async IAsyncEnumerable<JsonElement> EventsAsync(
        Transport transport, string address, ReadOnlyMemory<byte> body, [EnumeratorCancellation] CancellationToken cancel)
    {
        using var silence = CancellationTokenSource.CreateLinkedTokenSource(cancel);
        silence.CancelAfter(Silence);
        using var response = await transport.OpenAsync(address, "/v1/watch", body, silence.Token).ConfigureAwait(false);
        if (!response.IsSuccessStatusCode)
            throw new RefusedException((await Transport.ParseAsync(response, silence.Token).ConfigureAwait(false)).Reason);
        using var lines = new StreamReader(await response.Content.ReadAsStreamAsync(silence.Token).ConfigureAwait(false));
        while (await lines.ReadLineAsync(silence.Token).ConfigureAwait(false) is { } line)
        {
            if (line.StartsWith("data:", StringComparison.Ordinal))
            {
                var json = JsonSerializer.Deserialize<JsonElement>(line.AsSpan("data:".Length));
                if (json.Has("ended")) throw new RefusedException(Reason.Parse(json.Field("ended")));
                // Only the event `end` has no prefix.
                if (!json.Has("prefix")) throw new RefusedException(Reason.Parse(json));
                // The time that the caller takes over an update is not the server's silence.
                silence.CancelAfter(Timeout.InfiniteTimeSpan);
                yield return json;
            }
            silence.CancelAfter(Silence);
        }
    }
}
