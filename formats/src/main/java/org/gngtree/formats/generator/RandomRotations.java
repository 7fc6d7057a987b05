package org.gngtree.formats.generator;

/**
 * A family of random orthogonal maps, each applied in O(d log d) operations.
 *
 * <p>A map has two rounds. A round applies a Walsh-Hadamard transform to the largest power-of-two prefix of the vector
 * and, if coordinates remain, to the suffix of that length; then it permutes the coordinates and flips random signs.
 * The maps share the permutations and differ in the signs. A dense matrix per map would need O(d * d) time and memory.
 */
final class RandomRotations {
    private static final int ROUND_COUNT = 2;

    private final int dimension;
    private final int blockLength;
    private final int[][] permutations = new int[ROUND_COUNT][];

    /** Indexed by round, then by map and source coordinate: the sign times the transform's normalization. */
    private final float[][] factors = new float[ROUND_COUNT][];

    RandomRotations(long seed, int rotationCount, int dimension) {
        this.dimension = dimension;
        blockLength = Integer.highestOneBit(dimension);
        float normalization = (float) (1 / Math.sqrt(blockLength));
        for (int round = 0; round < ROUND_COUNT; round++) {
            RandomSequence random = new RandomSequence(seed, RandomSequence.Purpose.ROTATIONS, round);
            permutations[round] = createPermutation(random, dimension);
            factors[round] = new float[rotationCount * dimension];
            for (int index = 0; index < factors[round].length; index++) {
                boolean normalized = index % dimension >= dimension - blockLength;
                float magnitude = normalized ? normalization : 1;
                factors[round][index] = random.nextLong() < 0 ? -magnitude : magnitude;
            }
        }
    }

    /** Applies map {@code rotationIndex} to {@code vector} in place, and overwrites {@code scratch}. */
    void rotateVector(int rotationIndex, float[] vector, float[] scratch) {
        applyRound(0, rotationIndex, vector, scratch);
        applyRound(1, rotationIndex, scratch, vector);
    }

    private void applyRound(int round, int rotationIndex, float[] source, float[] destination) {
        if (blockLength < dimension) {
            transformBlock(source, 0);
            float normalization = (float) (1 / Math.sqrt(blockLength));
            for (int index = 0; index < blockLength; index++) {
                source[index] *= normalization;
            }
        }
        transformBlock(source, dimension - blockLength);
        int[] permutation = permutations[round];
        float[] roundFactors = factors[round];
        int factorOffset = rotationIndex * dimension;
        for (int index = 0; index < dimension; index++) {
            destination[permutation[index]] = source[index] * roundFactors[factorOffset + index];
        }
    }

    /** Applies the unnormalized Walsh-Hadamard transform to one block, two butterfly stages per pass. */
    private void transformBlock(float[] values, int offset) {
        int stride = 1;
        for (; stride * 4 <= blockLength; stride *= 4) {
            for (int butterfly = 0; butterfly < blockLength / 4; butterfly++) {
                int first = offset + (butterfly & -stride) * 3 + butterfly;
                float lowSum = values[first] + values[first + stride];
                float lowDifference = values[first] - values[first + stride];
                float highSum = values[first + 2 * stride] + values[first + 3 * stride];
                float highDifference = values[first + 2 * stride] - values[first + 3 * stride];
                values[first] = lowSum + highSum;
                values[first + stride] = lowDifference + highDifference;
                values[first + 2 * stride] = lowSum - highSum;
                values[first + 3 * stride] = lowDifference - highDifference;
            }
        }
        if (stride < blockLength) {
            for (int first = offset; first < offset + stride; first++) {
                float difference = values[first] - values[first + stride];
                values[first] += values[first + stride];
                values[first + stride] = difference;
            }
        }
    }

    private static int[] createPermutation(RandomSequence random, int length) {
        int[] permutation = new int[length];
        for (int index = 0; index < length; index++) {
            int swappedIndex = (int) (random.nextFraction() * (index + 1));
            permutation[index] = permutation[swappedIndex];
            permutation[swappedIndex] = index;
        }
        return permutation;
    }
}
