// The build queue and the schedules.

import { callApi } from './api.js';
import { isInputDeleted } from './datasets.js';
import { createBadge, createElement, createLink, createNote, createTable, setContent } from './dom.js';
import { formatCompactCount, formatSeconds, formatTime, sumValues } from './format.js';

const STATE_TONES = { queued: 'neutral', running: 'active', committed: 'good', failed: 'bad', cancelled: 'warning' };
const MAX_FINISHED_BUILD_COUNT = 50;
const MIN_SHOWN_WAIT_SECONDS = 0.5;

let builds = [];
let hasReply = false;
let selectedBuildId = null;

/** Prefers the build that makes progress to those that have yielded to it. */
function findRunningBuild(builds) {
  const running = builds.filter((build) => build.state === 'running');
  return running.find((build) => !build.waiting_reason) ?? running[0];
}

export function hasListedBuilds() {
  return hasReply;
}

/** Returns the build that the user selected, or else the running one, or else the latest committed one. */
export function getSelectedBuild() {
  return builds.find((build) => build.id === selectedBuildId)
    ?? findRunningBuild(builds)
    ?? builds.findLast((build) => build.state === 'committed');
}

/** Returns a badge for the last finished build of the dataset with `status`, or null if the list has none. */
export function describeLastBuild(status) {
  const build = builds.findLast((build) => build.dataset === status.name && build.id >= status.first_build_id && !isUnfinished(build));
  return build ? createBadge(`last build ${build.state}, ${formatTime(build.submit_time)}`, STATE_TONES[build.state]) : null;
}

function isUnfinished(build) {
  return build.state === 'queued' || build.state === 'running';
}

export async function refreshBuilds() {
  ({ builds } = await callApi('builds'));
  hasReply = true;
  renderBuilds();
  const running = findRunningBuild(builds);
  const queued = builds.filter((build) => build.state === 'queued');
  setContent('queue-summary', `${builds.filter((build) => build.state === 'running').length} running, ${queued.length} queued`);
  const tiles = [createActivityTile(running, queued), createFailureTile()].filter(Boolean);
  return tiles.length > 0 ? tiles : [['Build', 'idle']];
}

function createActivityTile(running, queued) {
  const tone = (running ?? queued[0])?.waiting_reason ? 'warning' : 'active';
  if (running) {
    return [`Build ${running.id}`, `${formatProgress(running)} · ${running.phase}`, tone];
  }
  return queued.length === 0 ? null : ['Builds', `${queued.length} queued`, tone];
}

/** A failure counts until a later build of its dataset commits, or the dataset is deleted. */
function createFailureTile() {
  const lastBuilds = new Map(builds.filter((build) => build.state === 'committed' || build.state === 'failed')
    .map((build) => [build.dataset, build]));
  const failed = [...lastBuilds.values()].filter((build) => build.state === 'failed' && !isInputDeleted(build));
  const subject = failed.length === 1 ? failed[0].dataset : `${failed.length} datasets`;
  return failed.length === 0 ? null : [`Last build of ${subject}`, 'failed', 'bad'];
}

export async function refreshSchedules() {
  const { schedules } = await callApi('schedules');
  setContent('schedules', schedules.length === 0 ? null : createTable([
    ['Scheduled dataset', (schedule) => schedule.dataset, 'text'],
    ['Cron', (schedule) => createElement('code', {}, schedule.cron)],
    ['Time zone', (schedule) => schedule.time_zone],
    ['Next due, your time', (schedule) => formatTime(schedule.next_due_time)],
    ['Status', createScheduleStatus, 'text message'],
  ], schedules));
}

function renderBuilds() {
  const finished = builds.filter((build) => !isUnfinished(build)).slice(-MAX_FINISHED_BUILD_COUNT).reverse();
  setContent('builds', builds.length === 0 ? createNote('No build has been submitted.') : createTable([
    ['Build', (build) => createLink(build.id, () => toggleSelection(build.id))],
    ['Dataset', (build) => build.dataset, 'text'],
    ['Rows', (build) => formatCompactCount(build.row_count), 'number'],
    ['Submitted', (build) => formatTime(build.submit_time)],
    ['State', (build) => createBadge(build.state, STATE_TONES[build.state])],
    ['Progress', describeProgress, 'text message'],
  ], [...builds.filter(isUnfinished), ...finished], { getKey: (build) => build.id, selectedKey: getSelectedBuild()?.id }));
}

function toggleSelection(buildId) {
  selectedBuildId = selectedBuildId === buildId ? null : buildId;
  renderBuilds();
}

function formatProgress(build) {
  return `${Math.floor(build.progress * 100)}%`;
}

function describeProgress(build) {
  switch (build.state) {
    case 'running':
      return createElement('span', {},
        createElement('progress', { value: build.progress }),
        `${formatProgress(build)} · ${build.phase}`,
        build.waiting_reason && createElement('p', { className: 'notice warning' }, build.waiting_reason));
    case 'committed':
      return `version ${build.version} in ${describeDuration(build)}`;
    default:
      return build.error ?? build.waiting_reason;
  }
}

/** `elapsed_seconds` counts from the submission. Outside its phases, a build waited in the queue or for a leader. */
function describeDuration(build) {
  const runSeconds = sumValues(Object.values(build.phase_seconds));
  const waitSeconds = build.elapsed_seconds - runSeconds;
  return formatSeconds(runSeconds) + (waitSeconds >= MIN_SHOWN_WAIT_SECONDS ? `, plus ${formatSeconds(waitSeconds)} of waiting` : '');
}

function createScheduleStatus(schedule) {
  const problems = ['failed', 'overdue'].filter((problem) => schedule[problem]);
  return createElement('span', {},
    problems.length > 0 ? createBadge(problems.join(', '), 'bad') : createBadge('on time', 'good'),
    schedule.warning && createElement('p', { className: 'notice warning' }, schedule.warning));
}
