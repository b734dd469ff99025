using System.Text.Json;

namespace Lockstep;

/// <summary>A place in the one total order: by epoch, then by index.</summary>
public readonly record struct Position(long Epoch, long Index);

public readonly record struct Row(Data Key, Data Value)
{
    internal static Row Parse(JsonElement json) => new(Data.Parse(json.Field("key")), Data.Parse(json.Field("value")));
}

/// <summary>Why a request did not commit. <c>RetryAfter</c> is zero if the cluster gave no advice.</summary>
public sealed record Reason(string Code, string Message, bool Retryable, TimeSpan RetryAfter = default)
{
    internal static Reason Parse(JsonElement json) =>
        new(json.Text("code"), json.Text("message"), json.Flag("retryable"), TimeSpan.FromMilliseconds(json.Number("retry_after_ms")));
}

/// <summary>What a call returned or a read found. <c>Age</c> is at most how old the rows of a read with <c>MaxAge</c> were.</summary>
public sealed record Committed(Position Position, Data Result, IReadOnlyList<Row> Rows, TimeSpan Age);

/// <summary>A request did not commit, or is not known to have. The subclass says which.</summary>
public abstract class LockstepException : Exception
{
    private protected LockstepException(string status, Reason reason, Data id)
        : base($"{status} ({reason.Code}): {reason.Message}") => (Reason, Id) = (reason, id);

    public Reason Reason { get; }

    /// <summary>The id under which the request was sent. It is empty if there was none.</summary>
    public Data Id { get; }
}

/// <summary>It ran, and changed nothing. A repeat under the same id gets the same abort.</summary>
public sealed class AbortedException(Reason reason, Data id, Position position) : LockstepException("aborted", reason, id)
{
    public Position Position { get; } = position;
}

/// <summary>This call has had no effect, and never will. An earlier call with the same id may have.</summary>
public sealed class RefusedException(Reason reason, Data id = default) : LockstepException("refused", reason, id);

/// <summary>It may have taken effect, or may yet. Send it again with <see cref="LockstepException.Id"/> to find out.</summary>
public class UnknownException(Reason reason, Data id = default) : LockstepException("unknown", reason, id);

/// <summary>It is durable and will run, but its outcome did not come in time. Send it again with its id for that.</summary>
public sealed class SavedException(Data id) : UnknownException(new("saved", "it will run, but its outcome is not known yet", true), id);

/// <summary>An answer of the API, or the client's own in its place.</summary>
internal sealed record Answer(string Status, Reason Reason, JsonElement Body = default)
{
    public Answer(JsonElement body) : this(body.Text("status"), Reason.Parse(body.Field("reason")), body) { }

    /// <summary>The node that gave it, as <c>NAME@IDENTITY</c>. One of another cluster gives no identity.</summary>
    public string Sender { get; init; } = "";

    /// <summary>The attempt that the node took.</summary>
    public string Attempt { get; init; } = "";

    public Position Position => new(Body.Field("position").Number("epoch"), Body.Field("position").Number("index"));

    public Committed OrThrow(Data id) => Status switch
    {
        "committed" => new(Position, Data.Parse(Body.Field("result")), Body.List("rows", Row.Parse), TimeSpan.FromMilliseconds(Body.Number("age_ms"))),
        "aborted" => throw new AbortedException(Reason, id, Position),
        "refused" => throw new RefusedException(Reason, id),
        "saved" => throw new SavedException(id),
        _ => throw new UnknownException(Reason, id),
    };
}
