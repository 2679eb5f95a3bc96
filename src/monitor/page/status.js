// Shows status.json. Every value from the cluster enters the page as a text node or a property.
'use strict';

const REFRESH_INTERVAL_MS = 2000;

function createElement(tagName, children, properties = {}) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

function createNodeCell(node) {
  const formatShare = (bytes) => `${Math.round(100 * bytes / (node.capacity_bytes || 1))}%`;
  const reserved = formatShare(node.reserved_bytes);
  const used = formatShare(node.used_bytes);
  const title = `${node.name}: ${node.state}, ${reserved} reserved, ${used} used, ` +
      `${node.replica_count} replicas, version ${node.version}`;
  const cell = createElement('span', [], {className: `node ${node.state}`, title, role: 'img'});
  cell.style.setProperty('--reserved', reserved);
  cell.style.setProperty('--used', used);
  return cell;
}

function createDomains(nodes) {
  const cellsByDomain = new Map();
  for (const node of nodes) {
    const name = node.failure_domain === node.name ? 'Each its own domain' : node.failure_domain;
    cellsByDomain.set(name, [...cellsByDomain.get(name) ?? [], createNodeCell(node)]);
  }
  return [...cellsByDomain.keys()]
      .sort(new Intl.Collator('en', {numeric: true}).compare)
      .map((name) => [createElement('h3', [name]), ...cellsByDomain.get(name)])
      .map((children) => createElement('div', children));
}

function createSummary(rows, {rebuild, upgrade}) {
  const progressByLabel = {
    Rebuild: {max: rebuild.total_bytes || 1, value: rebuild.copied_bytes},
    Upgrade: {max: upgrade.node_count || 1, value: upgrade.upgraded_count},
  };
  return rows.flatMap(([label, text]) => {
    const progress = progressByLabel[label];
    const bars = progress ? [createElement('progress', [], progress)] : [];
    return [createElement('dt', [label]), createElement('dd', [...bars, text])];
  });
}

function replaceContent(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatSize(bytes) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))}\u00a0${units[exponent]}`;
}

// Hides the section if `rows` is empty.
function showTable(sectionId, bodyId, rows) {
  document.getElementById(sectionId).hidden = rows.length === 0;
  replaceContent(bodyId, rows.map((cells) =>
    createElement('tr', cells.map((cell) => createElement('td', [cell])))));
}

function describeVolume({name, cache_key: cacheKey, clone_key: cloneKey}) {
  if (cloneKey !== null) {
    return `a job's clone of cache ${cloneKey}`;
  }
  return cacheKey === null ? name : `${name} of cache ${cacheKey}`;
}

function showTenants({tenant_count: tenantCount, largest_tenants: tenants, largest_keys: keys}) {
  showTable('tenants', 'tenant-rows', (tenantCount > 1 ? tenants : []).map((tenant) => [
    tenant.name,
    formatSize(tenant.reserved_bytes),
    tenant.quota_bytes === null ? 'unlimited' : formatSize(tenant.quota_bytes),
    formatSize(tenant.cache_bytes),
    tenant.volume_count,
    tenant.key_count,
    tenant.eviction_count,
  ]));
  showTable('keys', 'key-rows',
      keys.map(({key, tenant, reserved_bytes: bytes}) => [key, tenant, formatSize(bytes)]));
}

function showProblems(title, problems) {
  replaceContent('health', [title]);
  document.getElementById('health').className = problems.length === 0 ? 'ok' : '';
  replaceContent('problems', problems.map((problem) => createElement('li', [problem])));
}

function showReport({error, problems, summary, status, nodes}) {
  const cluster = document.getElementById('cluster');
  cluster.className = error ? 'stale' : '';
  if (error) {
    showProblems('No current status', [error]);
    return;
  }
  cluster.hidden = false;
  showProblems(problems.length === 0 ? 'Healthy' : 'Needs attention', problems);
  replaceContent('summary', createSummary(summary, status));
  replaceContent('domains', createDomains(nodes));
  showTable('unhealthy', 'volumes', status.unhealthy_volumes.map(
      (volume) => [describeVolume(volume), volume.tenant, volume.state, volume.reason ?? '']));
  showTenants(status);
}

async function refreshPage() {
  try {
    const response = await fetch('status.json', {signal: AbortSignal.timeout(10000)});
    showReport(await response.json());
  } catch (error) {
    showReport({error: `ramvol monitor does not answer: ${error.message}`});
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
