// The commands that lead from an empty cluster to its first version.

import { hasToken } from './api.js';
import { getElement, setContent } from './dom.js';

const EXAMPLE_DATASET = 'example';

/** Shows the remaining steps, or hides them once a dataset has a version. */
export function showSetupSteps(datasets) {
  const isEmpty = datasets.length === 0;
  getElement('setup').hidden = datasets.some((dataset) => dataset.versions.length > 0);
  setContent('setup-advice', isEmpty
    ? 'The cluster has no datasets. Import a file of vectors, and build its index:'
    : 'A dataset can be searched once a build has committed. Submit one unless it is queued or running:');
  setContent('setup-commands', [
    `export GNGTREE_ENDPOINT=${location.origin}`,
    hasToken() && 'export GNGTREE_TOKEN=$(cat admin.token)',
    location.protocol === 'https:' && 'export GNGTREE_CA_CERTIFICATE=ca.pem',
    isEmpty && `gngtree dataset import ${EXAMPLE_DATASET} vectors.npy`,
    isEmpty && `# or: gngtree dataset generate ${EXAMPLE_DATASET} --count 100K --distribution skewed --seed 1`,
    `gngtree build submit ${datasets[0]?.name ?? EXAMPLE_DATASET} --wait`,
  ].filter(Boolean).join('\n'));
}
