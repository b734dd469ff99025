package lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** A key, value, argument or id: bytes, made from bytes, text or a whole number. */
public final class Data {
    public static final Data EMPTY = new Data(new byte[0]);

    final byte[] bytes;

    private Data(byte[] owned) {
        bytes = owned;
    }

    public static Data of(byte[] bytes) {
        return new Data(bytes.clone());
    }

    /** Refuses half a surrogate pair, which would become a question mark, and so give two players one key. */
    public static Data of(String text) {
        if (text.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE)) {
            throw new IllegalArgumentException("the text has half a surrogate pair");
        }
        return new Data(text.getBytes(UTF_8));
    }

    public static Data of(long number) {
        return of(Long.toString(number));
    }

    /** A character would otherwise pass for its number. */
    public static Data of(char character) {
        return of(String.valueOf(character));
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    /** @throws NumberFormatException if it is no decimal number */
    public long toLong() {
        return Long.parseLong(toString());
    }

    /** The bytes as UTF-8. */
    @Override
    public String toString() {
        return new String(bytes, UTF_8);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Data data && Arrays.equals(bytes, data.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    static Data[] all(String... texts) {
        return Arrays.stream(texts).map(Data::of).toArray(Data[]::new);
    }

    static List<Data> joined(List<Data> head, Data... tail) {
        return Operation.joined(head, List.of(tail));
    }

    /** An escape takes six bytes, which would make a legal request too large. */
    Object toJson() {
        for (byte it : bytes) {
            if (it < ' ' || it == '"' || it == '\\') return Map.of("base64", Base64.getEncoder().encodeToString(bytes));
        }
        return toString();
    }

    static Data parse(Json json) {
        return json.has("base64") ? new Data(Base64.getDecoder().decode(json.get("base64").text())) : of(json.text());
    }
}
