using System.Collections.Immutable;
using System.Diagnostics.CodeAnalysis;
using System.Text.Json;

namespace Lockstep;

/// <summary>One transaction: a <see cref="Read"/>, an <see cref="Update"/> or a <see cref="Call"/>. None can be changed once it is made.</summary>
public abstract class Operation
{
    private protected Operation() { }

    internal abstract string Path { get; }

    /// <summary>The key beside which its id is placed, or null if it cannot write and so needs no id.</summary>
    internal abstract Data? IdKey { get; }

    /// <summary><paramref name="seenEpoch"/> is null for a cluster of the last release, whose strict reads keep every bound.</summary>
    internal abstract void WriteFields(Utf8JsonWriter json, long? seenEpoch);
}

/// <summary>One page of the rows under a prefix. Give the last key of a page as <c>After</c> to get the next.</summary>
public sealed record Page(Data Prefix, int Limit, Data After = default, bool Reverse = false, bool Write = false)
{
    internal void WriteTo(Utf8JsonWriter json)
    {
        json.WriteStartObject();
        json.WriteData("prefix", Prefix);
        json.WriteNumber("limit", Limit);
        json.WriteData("after", After);
        json.WriteBoolean("reverse", Reverse);
        json.WriteBoolean("write", Write);
        json.WriteEndObject();
    }
}

/// <summary>Reads keys, prefixes and pages at one point in the order.</summary>
public sealed class Read : Operation
{
    public ImmutableArray<Data> Keys { get; init; } = [];
    public ImmutableArray<Data> Prefixes { get; init; } = [];
    public ImmutableArray<Page> Ranges { get; init; } = [];

    /// <summary>Lets the rows be this old, but never older than what this client has seen.</summary>
    public TimeSpan? MaxAge { get; init; }

    internal override string Path => "/v1/read";
    internal override Data? IdKey => null;

    internal override void WriteFields(Utf8JsonWriter json, long? seenEpoch)
    {
        json.WriteList("keys", Keys);
        json.WriteList("prefixes", Prefixes);
        json.WriteList("ranges", Ranges, it => it.WriteTo(json));
        if (MaxAge is not { } age || seenEpoch is not { } epoch) return;
        json.WriteNumber("max_age_ms", (long)Math.Min(age.TotalMilliseconds, uint.MaxValue));
        json.WriteNumber("min_epoch", epoch);
    }
}

/// <summary>Applies its mutations in order if all its checks hold, and otherwise aborts. Each method returns a longer update.</summary>
public sealed class Update : Operation
{
    private sealed record Step(Data Key, Action<Utf8JsonWriter> WriteRest);

    private ImmutableList<Step> Checks { get; init; } = [];
    private ImmutableList<Step> Mutations { get; init; } = [];

    public Update Exists(Data key) => Check(key, it => it.WriteBoolean("exists", true));
    public Update Absent(Data key) => Check(key, it => it.WriteBoolean("exists", false));
    public Update IsEqual(Data key, Data value) => Check(key, it => it.WriteData("equals", value));
    public Update AtLeast(Data key, long number) => Check(key, it => it.WriteNumber("at_least", number));
    public Update AtMost(Data key, long number) => Check(key, it => it.WriteNumber("at_most", number));
    public Update Put(Data key, Data value) => Mutate(key, it => it.WriteData("put", value));
    public Update Delete(Data key) => Mutate(key, it => it.WriteBoolean("delete", true));
    public Update Add(Data key, long number) => Mutate(key, it => it.WriteNumber("add", number));

    /// <summary>Adds without reading the key, so it never aborts, and waits for no other deposit.</summary>
    public Update Deposit(Data key, long number) => Mutate(key, it => it.WriteNumber("deposit", number));

    /// <summary>Deletes the first rows of a prefix. The result is the number deleted.</summary>
    public Update DeleteFirst(Data prefix, int rows) => Mutate(prefix, it => it.WriteNumber("delete_first", rows));

    private Update Check(Data key, Action<Utf8JsonWriter> rest) => new() { Checks = Checks.Add(new(key, rest)), Mutations = Mutations };
    private Update Mutate(Data key, Action<Utf8JsonWriter> rest) => new() { Checks = Checks, Mutations = Mutations.Add(new(key, rest)) };

    internal override string Path => "/v1/update";
    internal override Data? IdKey => Mutations.IsEmpty ? default(Data?) : (Checks.IsEmpty ? Mutations : Checks)[0].Key;

    internal override void WriteFields(Utf8JsonWriter json, long? seenEpoch)
    {
        void Write(Step step)
        {
            json.WriteStartObject();
            json.WriteData("key", step.Key);
            step.WriteRest(json);
            json.WriteEndObject();
        }
        json.WriteList("checks", Checks, Write);
        json.WriteList("mutations", Mutations, Write);
    }
}

/// <summary>Runs <c>MODULE.PROCEDURE</c>. If it declares no keys, the cluster finds them.</summary>
[SuppressMessage("Naming", "CA1716", Justification = "It is the API's own word.")]
public sealed class Call(string procedure, params Data[] args) : Operation
{
    public string Procedure { get; } = procedure;
    public ImmutableArray<Data> Args { get; } = [.. args];
    public ImmutableArray<Data> Reads { get; init; } = [];
    public ImmutableArray<Data> Writes { get; init; } = [];
    public ImmutableArray<Data> ReadPrefixes { get; init; } = [];
    public ImmutableArray<Data> WritePrefixes { get; init; } = [];
    public ImmutableArray<Data> Deposits { get; init; } = [];
    public ImmutableArray<Page> Ranges { get; init; } = [];

    /// <summary>Lets the cluster add to the declared keys.</summary>
    public bool Discover { get; init; }

    /// <summary>The same call, for which <c>ExecuteAsync</c> gives the parsed result.</summary>
    public TypedCall<T> Returning<T>(Func<Data, T> parse) => new(this, parse);

    internal override string Path => "/v1/call";

    internal override Data? IdKey
    {
        get
        {
            Data[] keys = [.. Writes, .. WritePrefixes, .. Reads, .. ReadPrefixes, .. Ranges.Select(it => it.Prefix), .. Deposits];
            var writes = Discover || keys.Length == 0 || Writes.Length + WritePrefixes.Length + Deposits.Length > 0 || Ranges.Any(it => it.Write);
            return writes ? keys.FirstOrDefault() : default(Data?);
        }
    }

    internal override void WriteFields(Utf8JsonWriter json, long? seenEpoch)
    {
        json.WriteString("procedure", Procedure);
        json.WriteList("args", Args);
        json.WriteList("reads", Reads);
        json.WriteList("writes", Writes);
        json.WriteList("read_prefixes", ReadPrefixes);
        json.WriteList("write_prefixes", WritePrefixes);
        json.WriteList("deposits", Deposits);
        json.WriteList("ranges", Ranges, it => it.WriteTo(json));
        if (Discover) json.WriteBoolean("discover", true);
    }
}

/// <summary>A call, and how to read its result.</summary>
public sealed record TypedCall<T>(Call Call, Func<Data, T> Parse);
