"""Writes the samples of VectorCandidatesTest. Run it in this directory."""

import h5py
import numpy as np

VECTORS, BOXES = np.array([[0.5, 0.25], [1.5, 1.25]], "f4"), np.array([[10, 20], [30, 40]], "u1")

with h5py.File("samples/candidates-pandas.hdf5", "w", libver="latest") as file:
    file.update({"df/block0_values": VECTORS, "df/block0_items": [b"y", b"x"]})
    file["df"].attrs["pandas_type"] = np.bytes_("frame")
