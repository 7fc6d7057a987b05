package org.gngtree.formats;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import org.apache.commons.io.function.IOBiConsumer;
import org.gngtree.formats.storage.InputFile;

/** Input files whose channels run a callback before each read. The callback may lower the buffer's limit. */
final class InterceptedFile {
    private InterceptedFile() {}

    static InputFile interceptReads(InputFile file, IOBiConsumer<SeekableByteChannel, ByteBuffer> beforeRead) {
        return createProxy(InputFile.class, (_, method, arguments) -> {
            Object result = invokeMethod(method, file, arguments);
            return result instanceof SeekableByteChannel channel ? interceptReads(channel, beforeRead) : result;
        });
    }

    private static SeekableByteChannel interceptReads(
            SeekableByteChannel channel, IOBiConsumer<SeekableByteChannel, ByteBuffer> beforeRead) {
        return createProxy(SeekableByteChannel.class, (proxy, method, arguments) -> {
            if (!method.getName().equals("read")) {
                Object result = invokeMethod(method, channel, arguments);
                return result instanceof SeekableByteChannel ? proxy : result;
            }
            ByteBuffer destination = (ByteBuffer) arguments[0];
            int limit = destination.limit();
            try {
                beforeRead.accept(channel, destination);
                return channel.read(destination);
            } finally {
                destination.limit(limit);
            }
        });
    }

    private static Object invokeMethod(Method method, Object target, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(
                Proxy.newProxyInstance(InterceptedFile.class.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
