using System.Security.Cryptography;
using System.Text;

namespace Lockstep;

/// <summary>Makes request ids, in the form that clients/PROTOCOL.md gives.</summary>
internal static class Ids
{
    /// <summary>What an id of 256 bytes leaves for its tag.</summary>
    private const int MaxTagBytes = 256 - 46 - 2;

    /// <summary>An id in the partition of <paramref name="key"/>. It is undated, and leaves a receipt, if the date is 0.</summary>
    public static Data Fresh(Data key, long dateMs)
    {
        var tag = TagOf(key.Span);
        byte[] prefix = tag.Length is > 0 and <= MaxTagBytes ? [(byte)'{', .. tag, (byte)'}'] : [];
        var random = RandomNumberGenerator.GetHexString(24, lowercase: true);
        if (dateMs == 0) return Join(prefix, random);
        var dated = Join(prefix, $"@t{dateMs:x12}{random}");
        return Join(dated, $"{Crc32(dated):x8}");
    }

    private static byte[] Join(byte[] head, string tail) => [.. head, .. Encoding.ASCII.GetBytes(tail)];

    private static ReadOnlySpan<byte> TagOf(ReadOnlySpan<byte> key)
    {
        var start = key.IndexOf((byte)'{') + 1;
        var length = start > 0 ? key[start..].IndexOf((byte)'}') : 0;
        return length > 0 ? key.Slice(start, length) : key;
    }

    /// <summary>As in zlib. .NET has it only as a separate package.</summary>
    private static uint Crc32(byte[] bytes)
    {
        var crc = uint.MaxValue;
        foreach (var next in bytes)
        {
            crc ^= next;
            for (var bit = 0; bit < 8; bit++) crc = (crc >> 1) ^ ((crc & 1) * 0xedb88320);
        }
        return ~crc;
    }
}
