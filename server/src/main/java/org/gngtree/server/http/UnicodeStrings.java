package org.gngtree.server.http;

import java.nio.charset.StandardCharsets;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.module.SimpleModule;

/** Refuses strings and map keys with an unpaired surrogate, which JSON can escape but UTF-8 cannot represent. */
final class UnicodeStrings {
    private UnicodeStrings() {}

    static JacksonModule createModule() {
        return new SimpleModule(UnicodeStrings.class.getSimpleName())
                .addDeserializer(String.class, new StringDeserializer() {
                    @Override
                    public String deserialize(JsonParser parser, DeserializationContext context) {
                        return checkText(super.deserialize(parser, context), context);
                    }
                })
                .addKeyDeserializer(String.class, new KeyDeserializer() {
                    @Override
                    public String deserializeKey(String key, DeserializationContext context) {
                        return checkText(key, context);
                    }
                });
    }

    private static String checkText(String text, DeserializationContext context) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw context.weirdStringException(text, String.class, "it has an unpaired surrogate");
        }
        return text;
    }
}
