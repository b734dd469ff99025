package lockstep.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.zip.CRC32;

/** Makes request ids, in the form that clients/PROTOCOL.md gives. */
final class Ids {
    /** What an id of 256 bytes leaves for its tag. */
    private static final int MAX_TAG_BYTES = 256 - 46 - 2;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final HexFormat HEX = HexFormat.of();

    private Ids() {}

    /** An id in the partition of the key. It is undated, and leaves a receipt, if the date is 0. */
    static Data fresh(Data key, long dateMs) {
        // In this encoding, each character stands for one byte.
        var text = new String(key.bytes, ISO_8859_1);
        int start = text.indexOf('{') + 1;
        int end = start > 0 ? text.indexOf('}', start) : 0;
        var tag = end > start ? text.substring(start, end) : text;
        var prefix = tag.isEmpty() || tag.length() > MAX_TAG_BYTES ? "" : "{" + tag + "}";
        var random = new byte[12];
        RANDOM.nextBytes(random);
        if (dateMs == 0) return Data.of((prefix + HEX.formatHex(random)).getBytes(ISO_8859_1));
        var dated = prefix + "@t" + HEX.toHexDigits(dateMs, 12) + HEX.formatHex(random);
        var crc = new CRC32();
        crc.update(dated.getBytes(ISO_8859_1));
        return Data.of((dated + HEX.toHexDigits(crc.getValue(), 8)).getBytes(ISO_8859_1));
    }
}
