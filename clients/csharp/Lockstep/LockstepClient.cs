using System.Globalization;
using System.Text;
using System.Text.Json;
using static Lockstep.Delivery;

namespace Lockstep;

public sealed record LockstepOptions
{
    /// <summary>A secure cluster's ca.pem. Behind a proxy, leave it empty.</summary>
    public string CaFile { get; init; } = Environment.GetEnvironmentVariable("LOCKSTEP_CA") ?? "";

    /// <summary>It is sent only if there is a <see cref="CaFile"/>.</summary>
    public string Token { internal get; init; } = Environment.GetEnvironmentVariable("LOCKSTEP_TOKEN") ?? "";

    /// <summary>How long a request is tried for, unless it has a timeout of its own.</summary>
    public TimeSpan Timeout { get; init; } = TimeSpan.FromSeconds(10);

    /// <summary>The generated method would print the token.</summary>
    private bool PrintMembers(StringBuilder text)
    {
        text.Append(CultureInfo.InvariantCulture, $"CaFile = {CaFile}, Timeout = {Timeout}");
        return true;
    }
}

/// <summary>
/// A client of <c>lockstep proxy</c>, or of a cluster itself. All threads may share one.
/// Every write has an id, under which it is sent again until it has an outcome or its time is up.
/// Whatever does not commit throws a <see cref="LockstepException"/>. Cancelling a call does not withdraw its request.
/// </summary>
public sealed class LockstepClient : IDisposable
{
    private const int MaxTimeoutMs = 300_000;
    private const int MaxDateAgeMs = 60_000;
    private const int DateTimeoutMs = 1000;
    private const int DeletedRows = 1000;
    private readonly Links links;
    private readonly TimeSpan defaultTimeout;
    private readonly object gate = new();
    private Task askingTime = Task.CompletedTask;

    private LockstepClient(Links links, TimeSpan defaultTimeout) => (this.links, this.defaultTimeout) = (links, defaultTimeout);

    /// <summary>Takes <c>HOST:PORT</c> of a proxy or of any node, or several joined by commas.</summary>
    /// <exception cref="RefusedException">No endpoint answers, or the token is refused.</exception>
    public static async Task<LockstepClient> ConnectAsync(string endpoints, LockstepOptions? options = null, CancellationToken cancel = default)
    {
        options ??= new();
        var transport = new Transport(options.CaFile, options.Token);
        try
        {
            var links = new Links(transport, endpoints);
            var failure = await links.ConnectAsync(cancel).ConfigureAwait(false);
            return failure is null ? new(links, options.Timeout) : throw new RefusedException(failure);
        }
        catch
        {
            transport.Dispose();
            throw;
        }
    }

    /// <summary>Runs a transaction. Under one <paramref name="id"/> it takes effect at most once, however often it is sent.</summary>
    public async Task<Committed> ExecuteAsync(Operation operation, Data? id = null, TimeSpan? timeout = null, CancellationToken cancel = default)
    {
        var (answer, sentId) = await SendAsync(operation, id, false, timeout, cancel).ConfigureAwait(false);
        return answer.OrThrow(sentId);
    }

    /// <summary>Runs a call, and parses its result. If the parser throws, the call has committed all the same.</summary>
    public async Task<T> ExecuteAsync<T>(TypedCall<T> call, Data? id = null, TimeSpan? timeout = null, CancellationToken cancel = default) =>
        call.Parse((await ExecuteAsync(call.Call, id, timeout, cancel).ConfigureAwait(false)).Result);

    /// <summary>Returns as soon as the request is durable, and sure to run. With an id of yours it waits for the outcome.</summary>
    public async Task SaveAsync(Operation operation, Data? id = null, TimeSpan? timeout = null, CancellationToken cancel = default)
    {
        var (answer, sentId) = await SendAsync(operation, id, true, timeout, cancel).ConfigureAwait(false);
        if (answer.Status != "saved") answer.OrThrow(sentId);
    }

    /// <summary>The key's value, or null if it does not exist.</summary>
    public async Task<Data?> GetAsync(Data key, CancellationToken cancel = default) =>
        (await ExecuteAsync(new Read { Keys = [key] }, cancel: cancel).ConfigureAwait(false)).Rows is [var row] ? row.Value : default(Data?);

    /// <summary>A fresh id beside <paramref name="key"/>, to store with an order before it is sent. It can run for ten minutes by default.</summary>
    public async Task<Data> NewIdAsync(Data key, CancellationToken cancel = default) =>
        Ids.Fresh(key, await DateAsync(DateTimeoutMs, cancel).ConfigureAwait(false));

    /// <summary>The first answer to an id, or null if it has not run so far. It throws <see cref="AbortedException"/> if that was an abort.</summary>
    public async Task<Committed?> LookUpAsync(Data id, TimeSpan? timeout = null, CancellationToken cancel = default)
    {
        var target = $"/v1/requests/{Checked(id).Escaped()}";
        var answer = await RunAsync(links, Kind.Read, (_, ms) => new(HttpMethod.Get, $"{target}?timeout_ms={ms}"), Deadline(timeout), cancel).ConfigureAwait(false);
        answer.OrThrow(id);
        return answer.Body.Has("found") ? new Answer(answer.Body.Field("found")).OrThrow(id) : null;
    }

    /// <summary>Deletes a prefix of any size, and gives the number of its rows. The whole is not atomic.</summary>
    public async Task<long> DeletePrefixAsync(Data prefix, CancellationToken cancel = default)
    {
        for (long deleted = 0, rows = DeletedRows; ;)
        {
            try
            {
                var count = (await ExecuteAsync(new Update().DeleteFirst(prefix, (int)rows), cancel: cancel).ConfigureAwait(false)).Result.ToInt64();
                deleted += count;
                if (count < rows) return deleted;
            }
            catch (AbortedException error) when (error.Reason.Code == "too_large" && rows > 1)
            {
                rows /= 2;
            }
            catch (LockstepException error) when (deleted > 0)
            {
                throw new UnknownException(new("partly_deleted", $"{deleted} rows are gone, and then: {error.Message}", true));
            }
        }
    }

    /// <summary>Makes <paramref name="code"/> the current version of a module, unless it is that already, and gives that version.</summary>
    public async Task<long> DeployAsync(string name, byte[] code, TimeSpan? timeout = null, CancellationToken cancel = default)
    {
        Task<Answer> DeployAs(long version) => RunAsync(
            links, Kind.Write, (_, ms) => new(HttpMethod.Put, $"/v1/modules/{((Data)name).Escaped()}?version={version}&timeout_ms={ms}", code), Deadline(timeout), cancel);

        // A deploy names its version, so that a late copy undoes no newer one.
        var list = await RunAsync(links, Kind.Read, (_, ms) => new(HttpMethod.Get, $"/v1/modules?timeout_ms={ms}"), Deadline(timeout), cancel).ConfigureAwait(false);
        var current = UnlessInDoubt(list).FirstOrDefault(it => it.Text("name") == name).Number("version");
        // The current version is tried first, since that commits only if it has this very code.
        var version = Math.Max(1, current);
        var answer = await DeployAs(version).ConfigureAwait(false);
        if (answer.Status == "aborted") (await DeployAs(++version).ConfigureAwait(false)).OrThrow(default);
        else if (current > 0) UnlessInDoubt(answer);
        else answer.OrThrow(default);
        return version;
    }

    /// <summary>
    /// The rows under each prefix, and then their changes, for as long as you read. It outlasts failures of the proxy and of nodes,
    /// and throws <see cref="RefusedException"/> only if a prefix cannot be watched. It takes a connection of its own.
    /// </summary>
    public IAsyncEnumerable<WatchUpdate> WatchAsync(IEnumerable<Data> prefixes, CancellationToken cancel = default) =>
        Watch.FollowAsync(links, [.. prefixes.Distinct()], cancel);

    public void Dispose() => links.Transport.Dispose();

    /// <summary>The modules in the answer to a step of a deploy that changes nothing. If that has no outcome, the change is never sent.</summary>
    private static JsonElement[] UnlessInDoubt(Answer answer)
    {
        if (answer.Status is "unknown" or "saved")
            throw new RefusedException(new("catalog_unavailable", "the module's current version could not be read in time: try again", true));
        answer.OrThrow(default);
        return answer.Body.List("modules", it => it);
    }

    private async Task<(Answer, Data)> SendAsync(Operation operation, Data? given, bool savedOnly, TimeSpan? timeout, CancellationToken cancel)
    {
        var (deadlineMs, ownKey) = (Deadline(timeout), given is null ? operation.IdKey : null);
        var kind = savedOnly ? Kind.WriteUntilSaved : given is null && ownKey is null ? Kind.Read : Kind.Write;
        while (true)
        {
            var id = given is { } chosen ? Checked(chosen) : default;
            if (ownKey is { } key) id = Ids.Fresh(key, await DateAsync((deadlineMs - Environment.TickCount64) / 2, cancel).ConfigureAwait(false));
            ReadOnlyMemory<byte> Body(Link link, long timeoutMs) => Json.Object(json =>
            {
                json.WriteData("id", id);
                if (ownKey is not null) json.WriteBoolean("id_is_random", true);
                if (savedOnly) json.WriteBoolean("saved_only", true);
                json.WriteNumber("timeout_ms", timeoutMs);
                operation.WriteFields(json, link.HasBoundedReads ? links.Transport.Seen.Epoch : null);
            });
            var answer = await RunAsync(links, kind, (link, ms) => new(HttpMethod.Post, operation.Path, Body(link, ms)), deadlineMs, cancel).ConfigureAwait(false);
            // No copy under that id has run or ever will, and the caller has not seen it.
            if (ownKey is null || answer.Reason.Code != "expired" || Environment.TickCount64 >= deadlineMs) return (answer, id);
        }
    }

    /// <summary>A recent log time, or 0 if none can be had. Those who need it at once share one question.</summary>
    private async ValueTask<long> DateAsync(long patienceMs, CancellationToken cancel)
    {
        long Known() => links.Transport.Seen.TimeWithin(Math.Min(MaxDateAgeMs, links.RequestTtlMs / 4));
        if (Known() is > 0 and var known) return known;
        Task asking;
        lock (gate) asking = askingTime = askingTime.IsCompleted ? AskTimeAsync() : askingTime;
        await Task.WhenAny(asking, Task.Delay((int)Math.Max(1, patienceMs), cancel)).ConfigureAwait(false);
        cancel.ThrowIfCancellationRequested();
        return Known();
    }

    private Task<Answer> AskTimeAsync() =>
        RunAsync(links, Kind.Read, (_, _) => new(HttpMethod.Get, "/readyz"), Environment.TickCount64 + 3 * DateTimeoutMs, default);

    private long Deadline(TimeSpan? timeout)
    {
        var span = timeout ?? defaultTimeout;
        ArgumentOutOfRangeException.ThrowIfLessThanOrEqual(span, TimeSpan.Zero, nameof(timeout));
        return Environment.TickCount64 + (long)Math.Min(span.TotalMilliseconds, MaxTimeoutMs);
    }

    private static Data Checked(Data id) =>
        id.Span.IsEmpty ? throw new ArgumentException("the id is empty, so a repeat would run again: give one, or none", nameof(id)) : id;
}
