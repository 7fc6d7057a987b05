package org.gngtree.core.io;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Starts to read pages of a mapped file into the page cache. {@link MemorySegment#load} would also wait for them. */
final class PagePrefetcher {
    private static final int MADV_WILLNEED = 3;

    /** Empty on a system without POSIX. */
    private static final Optional<MethodHandle> MADVISE = findFunction(
            "madvise", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private static final int PAGE_BYTES = MADVISE.isPresent() ? readPageSize() : 1;

    private PagePrefetcher() {}

    /** The advice changes no memory, so it is harmless if {@code mapping} is unmapped meanwhile. */
    static void prefetchRange(MemorySegment mapping, long position, long size) {
        if (MADVISE.isEmpty() || size > mapping.byteSize() - position) {
            return;
        }
        try {
            long pageOffset = position % PAGE_BYTES;
            MADVISE.get().invokeExact(mapping.address() + position - pageOffset, pageOffset + size, MADV_WILLNEED);
        } catch (RuntimeException | Error failure) {
            throw failure;
        } catch (Throwable failure) {
            throw new LinkageError("a native function threw a checked exception", failure);
        }
    }

    private static int readPageSize() {
        try {
            return (int) findFunction("getpagesize", FunctionDescriptor.of(ValueLayout.JAVA_INT))
                    .orElseThrow()
                    .invokeExact();
        } catch (Throwable failure) {
            throw new LinkageError("cannot call getpagesize", failure);
        }
    }

    private static Optional<MethodHandle> findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup().find(name).map(address -> linker.downcallHandle(address, descriptor));
    }
}
