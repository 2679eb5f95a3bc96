// The action's main step: mounts the directory, and tells the post step what to do with it.
'use strict';

const {createHash} = require('node:crypto');
const {mkdirSync} = require('node:fs');
const {homedir} = require('node:os');
const {resolve} = require('node:path');
const {getChoice, getInput, runRamvol, runStep, storeValue} = require('./runner.cjs');

const MAX_KEY_LENGTH = 128;
const KEY_HASH_LENGTH = 16;

// The name of a branch can have any length, and characters that a key cannot have. The hash keeps
// two such names apart. A key must also start with a letter or a digit.
function encodeKey(text) {
  const isPrefix = text.endsWith('*');
  const key = (isPrefix ? text.slice(0, -1) : text)
      .replace(/[^\w./-]/g, '-').replace(/^[_./-]/, '0$&');
  if (key === text && key.length <= MAX_KEY_LENGTH) {
    return key;
  }
  const start = key.slice(0, MAX_KEY_LENGTH - KEY_HASH_LENGTH - 1);
  const hash = createHash('sha256').update(text).digest('hex').slice(0, KEY_HASH_LENGTH);
  return isPrefix ? `${start}*` : `${start}-${hash}`;
}

function makeMountArguments() {
  const [key, output, volume] = ['key', 'output', 'volume'].map(getInput);
  if ([key, output, volume].filter(Boolean).length !== 1 || !getInput('path')) {
    throw new Error('the input path, and exactly one of key, output and volume, are required');
  }
  // actions/cache accepts both forms. Here they would name a directory that no tool uses.
  if (/[\n*]/.test(getInput('path'))) {
    throw new Error(`input path=${JSON.stringify(getInput('path'))} is not one directory; ` +
        'use the action once for each directory, without wildcards');
  }
  const fallbackKeys = getInput('restore-keys').split('\n').map((line) => line.trim());
  if (!key && fallbackKeys[0]) {
    throw new Error('the input restore-keys needs the input key');
  }
  const keys = [...new Set([key, ...fallbackKeys].filter(Boolean).map(encodeKey))];
  return [
    ...['merge', 'required', 'replace']
        .filter((name) => getChoice(name, ['true', 'false']) === 'true')
        .map((name) => `--${name}`),
    ...['size', 'ttl', 'wait'].filter(getInput).map((name) => `--${name}=${getInput(name)}`),
    ...key ? [`--cache=${keys}`] : output ? [`--output=${output}`] : ['--read-only', '--', volume],
  ];
}

// A runner that is shut down skips its post steps. It runs one job at a time, so a mount in its own
// directories that this job has not made is abandoned. Elsewhere it can be that of another runner.
function discardAbandonedMount(path, ownPaths) {
  const directories = [process.env.RUNNER_TEMP, process.env.GITHUB_WORKSPACE];
  if (directories.some((directory) => path.startsWith(`${directory}/`)) &&
      !ownPaths.includes(path)) {
    runRamvol('unmount', path);
  }
}

runStep(() => {
  const mountArguments = makeMountArguments();
  const publishCondition = getChoice('publish', ['success', 'completion', 'never']);
  const path = resolve(getInput('path').replace(/^~(?=\/|$)/, homedir));
  const ownPaths = JSON.parse(process.env.RAMVOL_MOUNTED_PATHS ?? '[]');
  discardAbandonedMount(path, ownPaths);
  const isReader = getInput('volume') !== '';
  if (isReader) {
    mkdirSync(path, {recursive: true});
  }
  const {report, error} = runRamvol('mount', '--detach', ...mountArguments, path);
  if (error) {
    throw new Error(error);
  }
  // The runner evaluates the inputs again for the post step, when they may have other values.
  storeValue('GITHUB_STATE', 'mount', JSON.stringify({
    path,
    isCache: 'key' in report,
    publishCondition: isReader ? 'never' : publishCondition,
  }));
  storeValue('GITHUB_ENV', 'RAMVOL_MOUNTED_PATHS', JSON.stringify([...ownPaths, path]));
  storeValue('GITHUB_OUTPUT', 'path', path);
  storeValue('GITHUB_OUTPUT', 'restored-key', report.restored_key ?? '');
  storeValue('GITHUB_OUTPUT', 'cache-hit', 'key' in report && report.restored_key === report.key);
  const source = report.restored_key ?? (isReader ? report.name : 'an empty directory');
  console.log(`Mounted ${source} on ${path}`);
});
