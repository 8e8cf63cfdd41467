// Tests of the known issues in README.md.

import assert from 'node:assert/strict';
import { test } from 'node:test';

/**
 * Declares a test that must fail with an assertion whose message starts with `id` and a colon. It is
 * then reported as skipped. Any other failure, or a pass, fails the test.
 *
 * @param {string} id
 * @param {string} name
 * @param {(context: import('node:test').TestContext) => Promise<void>} runTest
 */
export function testKnownIssue(id, name, runTest) {
  test(name, { timeout: 300_000 }, async (context) => {
    try {
      await runTest(context);
    } catch (error) {
      if (error instanceof assert.AssertionError && error.message.startsWith(`${id}:`)) {
        context.skip(`known issue ${error.message.slice(0, 120)}`);
        return;
      }
      throw error;
    }
    assert.fail(`the test passes: declare it with test(), and remove [${id}] from README.md`);
  });
}
