// Runs the shared cases through the C# client. clients/README.md describes its lines.

using System.Collections.Immutable;
using System.Diagnostics;
using System.Text.Json;
using System.Text.Json.Nodes;
using Lockstep;

LockstepClient client;
try
{
    client = await LockstepClient.ConnectAsync(args[0]);
}
catch (Exception error) when (error is LockstepException or ArgumentException)
{
    Console.WriteLine(JsonSerializer.Serialize(new { error = error.Message }));
    return;
}
var watches = new Dictionary<string, (IAsyncEnumerator<WatchUpdate> Updates, SortedDictionary<string, string> Rows)>();
Console.WriteLine("{}");
while (Console.ReadLine() is { } line)
    Console.WriteLine(JsonSerializer.Serialize(await Task.WhenAll(JsonNode.Parse(line)!.AsArray().Select(it => Describe(Run(it!))))));

async Task<object> Run(JsonNode fields)
{
    var timeout = TimeSpan.FromMilliseconds((long)fields["timeout_ms"]!);
    var id = (string?)fields["id"] is { Length: > 0 } text ? text : default(Data?);
    string Text(string name) => (string)fields[name]!;
    switch (Text("op"))
    {
        case "deploy":
            return new { status = "committed", version = await client.DeployAsync(Text("name"), File.ReadAllBytes(Text("file")), timeout) };
        case "delete_prefix":
            return new { status = "committed", deleted = await client.DeletePrefixAsync(Text("key")) };
        case "new_id":
            return new { status = "committed", id = (await client.NewIdAsync(Text("key"))).ToString() };
        case "look_up":
            return new { status = "committed", found = await Describe(Found(client.LookUpAsync(id!.Value, timeout))) };
        case "follow":
            return await Follow(Text("prefix"), fields["until"]!.ToJsonString());
        case "load":
            return await Load((int)fields["callers"]!, timeout);
    }
    if ((bool?)fields["saved_only"] != true) return Outcome(await client.ExecuteAsync(Operation(fields), id, timeout));
    await client.SaveAsync(Operation(fields), id, timeout);
    return new { status = "saved" };
}

async Task<object> Follow(string prefix, string wanted)
{
    watches.TryAdd(prefix, (client.WatchAsync([prefix]).GetAsyncEnumerator(), new(StringComparer.Ordinal)));
    var (updates, rows) = watches[prefix];
    for (var before = new List<object>(); ;)
    {
        await updates.MoveNextAsync();
        if (updates.Current.Fresh) rows.Clear();
        foreach (var key in updates.Current.Deleted) rows.Remove(key.ToString());
        foreach (var (key, value) in updates.Current.Rows) rows[key.ToString()] = value.ToString();
        var view = rows.Select(it => new[] { it.Key, it.Value }).ToArray();
        if (!updates.Current.Stale && JsonSerializer.Serialize(view) == wanted) return new { status = "committed", before };
        before.Add(updates.Current.Stale ? "stale" : view);
    }
}

async Task<object> Load(int callers, TimeSpan span)
{
    var clock = Stopwatch.StartNew();
    var waits = await Task.WhenAll(Enumerable.Range(0, callers).Select(async caller =>
    {
        var own = new List<long>();
        for (var sent = clock.Elapsed; sent < span; sent = clock.Elapsed)
        {
            await client.ExecuteAsync(new Call("marketplace.transfer", $"a{caller}", $"b{caller}", 1) { Writes = [$"{{a{caller}}}/coins", $"{{b{caller}}}/coins"] });
            own.Add((long)(clock.Elapsed - sent).TotalMicroseconds);
        }
        return own;
    }));
    return new { status = "committed", waits_us = waits.SelectMany(it => it) };
}

static async Task<object?> Found(Task<Committed?> lookUp) => await lookUp is { } found ? Outcome(found) : null;

static Operation Operation(JsonNode fields)
{
    IEnumerable<JsonNode> Each(string name) => fields[name]?.AsArray().Select(it => it!) ?? [];
    ImmutableArray<Data> List(string name) => [.. Each(name).Select(it => (Data)(string)it!)];
    ImmutableArray<Page> ranges = [.. Each("ranges").Select(it =>
        new Page((string)it["prefix"]!, (int)it["limit"]!, (string?)it["after"] ?? "", (bool?)it["reverse"] == true, (bool?)it["write"] == true))];
    return (string)fields["op"]! switch
    {
        "read" => new Read
        {
            Keys = List("keys"), Prefixes = List("prefixes"), Ranges = ranges,
            MaxAge = (long?)fields["max_age_ms"] is { } age ? TimeSpan.FromMilliseconds(age) : null,
        },
        "update" => Each("checks").Concat(Each("mutations")).Aggregate(new Update(), Extend),
        _ => new Call((string)fields["procedure"]!, [.. List("args")])
        {
            Reads = List("reads"), Writes = List("writes"), ReadPrefixes = List("read_prefixes"), WritePrefixes = List("write_prefixes"),
            Deposits = List("deposits"), Ranges = ranges, Discover = (bool?)fields["discover"] == true,
        },
    };
}

static Update Extend(Update update, JsonNode step)
{
    Data key = (string)step[1]!;
    return (string)step[0]! switch
    {
        "exists" => update.Exists(key),
        "absent" => update.Absent(key),
        "equals" => update.IsEqual(key, (string)step[2]!),
        "at_least" => update.AtLeast(key, (long)step[2]!),
        "at_most" => update.AtMost(key, (long)step[2]!),
        "put" => update.Put(key, (string)step[2]!),
        "delete" => update.Delete(key),
        "delete_first" => update.DeleteFirst(key, (int)step[2]!),
        "deposit" => update.Deposit(key, (long)step[2]!),
        _ => update.Add(key, (long)step[2]!),
    };
}

static object Outcome(Committed done) => new
{
    status = "committed",
    position = new[] { done.Position.Epoch, done.Position.Index },
    result = done.Result.ToString(),
    rows = done.Rows.Select(it => new[] { it.Key.ToString(), it.Value.ToString() }),
    age_ms = done.Age.TotalMilliseconds,
};

static async Task<object?> Describe<T>(Task<T> running)
{
    try
    {
        return await running;
    }
    catch (LockstepException error)
    {
        var position = error is AbortedException { Position: var at } ? new[] { at.Epoch, at.Index } : null;
        var status = error.GetType().Name.Replace("Exception", "").ToLowerInvariant();
        var (code, message, retryable, _) = error.Reason;
        return new { status, position, code, message, retryable, id = error.Id.ToString() };
    }
}
