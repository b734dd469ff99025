using System.Globalization;
using System.Text;
using System.Text.Encodings.Web;
using System.Text.Json;

namespace Lockstep;

/// <summary>A key, value, argument or id: bytes, made from bytes, text or a whole number.</summary>
public readonly struct Data : IEquatable<Data>
{
    // The default would replace half a surrogate pair, and so give two players one key.
    private static readonly UTF8Encoding Strict = new(false, throwOnInvalidBytes: true);
    private readonly byte[]? bytes;

    private Data(byte[] owned) => bytes = owned;

    public ReadOnlySpan<byte> Span => bytes;

    public static implicit operator Data(string text) => new(Strict.GetBytes(text));

    public static implicit operator Data(long number) => number.ToString(CultureInfo.InvariantCulture);

    public static implicit operator Data(byte[] bytes) => new([.. bytes ?? throw new ArgumentNullException(nameof(bytes))]);

    /// <summary>A character would otherwise pass for its number.</summary>
    public static implicit operator Data(char character) => character.ToString();

    public static bool operator ==(Data left, Data right) => left.Equals(right);

    public static bool operator !=(Data left, Data right) => !left.Equals(right);

    /// <exception cref="FormatException">It is no decimal number.</exception>
    public long ToInt64() => long.Parse(Span, NumberStyles.AllowLeadingSign, CultureInfo.InvariantCulture);

    /// <summary>The bytes as UTF-8.</summary>
    public override string ToString() => Encoding.UTF8.GetString(Span);

    public bool Equals(Data other) => Span.SequenceEqual(other.Span);

    public override bool Equals(object? obj) => obj is Data other && Equals(other);

    public override int GetHashCode()
    {
        var hash = new HashCode();
        hash.AddBytes(Span);
        return hash.ToHashCode();
    }

    internal string Escaped() => string.Concat(Span.ToArray().Select(it => $"%{it:X2}"));

    internal void Write(Utf8JsonWriter json)
    {
        // An escape takes six bytes, which would make a legal request too large.
        if (JavaScriptEncoder.Default.FindFirstCharacterToEncodeUtf8(Span) < 0)
        {
            json.WriteStringValue(Span);
            return;
        }
        json.WriteStartObject();
        json.WriteBase64String("base64", Span);
        json.WriteEndObject();
    }

    internal static Data Parse(JsonElement json) => json.ValueKind switch
    {
        JsonValueKind.String => json.GetString()!,
        JsonValueKind.Object => new Data(json.GetProperty("base64").GetBytesFromBase64()),
        _ => default(Data),
    };
}
