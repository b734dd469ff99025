using System.Buffers;
using System.Net;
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

/// <summary>Follows prefixes over server-sent events, and begins again over the next link when a stream fails.</summary>
internal static class Watch
{
    private static readonly TimeSpan Silence = TimeSpan.FromSeconds(2);
    private const int MaxPauseMs = 400;
    private const int ChunkBytes = 16 << 10;

    public static async IAsyncEnumerable<WatchUpdate> FollowAsync(Links links, Data[] prefixes, [EnumeratorCancellation] CancellationToken cancel)
    {
        var request = new Copy(HttpMethod.Post, "/v1/watch", Json.Object(json => json.WriteList("prefixes", prefixes)));
        var (current, seen, heardAtMs) = (new HashSet<Data>(), links.Transport.Seen, Environment.TickCount64);
        while (true)
        {
            var (link, whyNone) = await links.FindAsync(long.MaxValue, cancel).ConfigureAwait(false);
            var presented = seen.Mark;
            await using (var events = EventsAsync(links, link ?? throw new RefusedException(whyNone), presented, request, cancel).GetAsyncEnumerator(cancel))
            {
                while (await AdvancesAsync(events, links, link, presented, heardAtMs, cancel).ConfigureAwait(false))
                {
                    var (json, prefix) = (events.Current, Data.Parse(events.Current.Field("prefix")));
                    var isStale = json.Flag("stale");
                    _ = isStale ? current.Remove(prefix) : current.Add(prefix);
                    heardAtMs = Environment.TickCount64;
                    seen.HearEpoch(json.Number("epoch"));
                    yield return new(prefix, json.Number("epoch"), json.Flag("fresh"), isStale, json.List("rows", Row.Parse), json.List("deleted", Data.Parse));
                }
            }
            foreach (var prefix in current) yield return new(prefix, 0, false, true, [], []);
            current.Clear();
            await Task.Delay(Random.Shared.Next(MaxPauseMs), cancel).ConfigureAwait(false);
        }
    }

    /// <summary>False once the stream has ended, or failed in a way that another may not. Its link is then left.</summary>
    private static async ValueTask<bool> AdvancesAsync(
        IAsyncEnumerator<JsonElement> events, Links links, Link link, string presented, long heardAtMs, CancellationToken cancel)
    {
        try
        {
            if (await events.MoveNextAsync().ConfigureAwait(false) && links.Transport.Seen.HearMark(events.Current.Text("history"), presented)) return true;
            links.Leave(link, wasSilent: false);
        }
        // A replica has only its own partition.
        catch (Exception error) when (error is HttpRequestException or IOException or JsonException or OperationCanceledException
            or ObjectDisposedException or RefusedException { Reason: { Retryable: true } or { Code: "wrong_partition" } })
        {
            cancel.ThrowIfCancellationRequested();
            links.Leave(link, wasSilent: error is OperationCanceledException);
        }
        catch (RefusedException error) when (error.Reason.Code == "history_changed")
        {
            links.Leave(link, wasSilent: false);
            if (!link.MayBeMistaken(error.Reason, heardAtMs)) throw;
        }
        return false;
    }

    private static async IAsyncEnumerable<JsonElement> EventsAsync(
        Links links, Link link, string mark, Copy request, [EnumeratorCancellation] CancellationToken cancel)
    {
        using var silence = CancellationTokenSource.CreateLinkedTokenSource(cancel, links.Transport.Disposal);
        silence.CancelAfter(Silence);
        using var response = await links.Transport.OpenAsync(link.Addressee(isNumbered: false), mark, request, silence.Token).ConfigureAwait(false);
        // One node may still run the last release.
        if (response.StatusCode == HttpStatusCode.NotFound && links.HasWatches) yield break;
        if (!response.IsSuccessStatusCode)
            throw new RefusedException((await Transport.ParseAsync(response, silence.Token).ConfigureAwait(false)).Reason);
        await foreach (var line in LinesAsync(await response.Content.ReadAsStreamAsync(silence.Token).ConfigureAwait(false), silence).ConfigureAwait(false))
        {
            if (!line.Span.StartsWith("data:"u8)) continue;
            var json = JsonSerializer.Deserialize<JsonElement>(line.Span["data:".Length..]);
            if (json.Has("ended")) throw new RefusedException(Reason.Parse(json.Field("ended")));
            // Only the event `end` has no prefix.
            yield return json.Has("prefix") ? json : throw new RefusedException(Reason.Parse(json));
        }
    }

    /// <summary>Any byte is a sign of life, and the time that the caller takes over a line is not the server's silence.</summary>
    private static async IAsyncEnumerable<ReadOnlyMemory<byte>> LinesAsync(Stream stream, CancellationTokenSource silence)
    {
        var (chunk, line) = (new byte[ChunkBytes], new ArrayBufferWriter<byte>());
        while (true)
        {
            silence.CancelAfter(Silence);
            var rest = chunk.AsMemory(0, await stream.ReadAsync(chunk, silence.Token).ConfigureAwait(false));
            silence.CancelAfter(Timeout.InfiniteTimeSpan);
            if (rest.IsEmpty) yield break;
            for (int end; (end = rest.Span.IndexOf((byte)'\n')) >= 0; rest = rest[(end + 1)..])
            {
                line.Write(rest.Span[..end]);
                yield return line.WrittenMemory;
                line = new();
            }
            line.Write(rest.Span);
        }
    }
}
