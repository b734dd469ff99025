using System.Buffers;
using System.Text.Json;

namespace Lockstep;

/// <summary>The API leaves out what is absent or empty.</summary>
internal static class Json
{
    public static JsonElement Field(this JsonElement json, string name) =>
        json.ValueKind == JsonValueKind.Object && json.TryGetProperty(name, out var field) ? field : default;

    public static bool Has(this JsonElement json, string name) => json.Field(name).ValueKind != JsonValueKind.Undefined;

    public static string Text(this JsonElement json, string name) => json.Has(name) ? json.Field(name).ToString() : "";

    public static long Number(this JsonElement json, string name) => json.Has(name) ? json.Field(name).GetInt64() : 0;

    public static bool Flag(this JsonElement json, string name) => json.Field(name).ValueKind == JsonValueKind.True;

    public static T[] List<T>(this JsonElement json, string name, Func<JsonElement, T> parse) =>
        json.Has(name) ? [.. json.Field(name).EnumerateArray().Select(parse)] : [];

    public static ReadOnlyMemory<byte> Object(Action<Utf8JsonWriter> writeFields)
    {
        var buffer = new ArrayBufferWriter<byte>();
        using (var json = new Utf8JsonWriter(buffer))
        {
            json.WriteStartObject();
            writeFields(json);
            json.WriteEndObject();
        }
        return buffer.WrittenMemory;
    }

    public static void WriteData(this Utf8JsonWriter json, string name, Data data)
    {
        json.WritePropertyName(name);
        data.Write(json);
    }

    public static void WriteList<T>(this Utf8JsonWriter json, string name, IReadOnlyList<T> items, Action<T> write)
    {
        if (items.Count == 0) return;
        json.WriteStartArray(name);
        foreach (var item in items) write(item);
        json.WriteEndArray();
    }

    public static void WriteList(this Utf8JsonWriter json, string name, IReadOnlyList<Data> items) =>
        json.WriteList(name, items, it => it.Write(json));
}
